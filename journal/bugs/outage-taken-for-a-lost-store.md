# `anchor found --lost` takes an outage for a loss

**Status:** fixed, unless the anchor is silent for over 15 s

**Found by** a model that read the code.

**How it showed** One failed request gave up a sound anchor. With `--store`, one more left the old store's history behind.

**Cause** Any error counted as the loss that the operator had spoken of.

**Fix** An anchor that cannot be reached is asked for 15 s. An old store that cannot be read is left behind only if the anchor cannot be read either, and otherwise the command refuses.
A place that is gone looks like a long outage, so there the operator's word stands.

**Test** `a_short_outage_is_not_taken_for_a_loss` and `a_silent_store_is_given_up_only_with_an_anchor_that_is_silent_too` in `crates/rootbook/tests/operations/lost_history.rs`.
