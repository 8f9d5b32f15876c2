# `anchor found --lost` takes an outage for a loss

**Status:** fixed

**Found by** a model that read the code.

**How it showed** One failed request gave up a sound anchor. With `--store`, one more left the old store's history behind.

**Cause** Any error counted as the loss that the operator had spoken of.

**Fix** A place that is silent or denies access is given up only if the operator names it with `--gone`. The anchor and the store are judged apart, and before anything is written.
A folder that is missing from the cluster folder itself needs no name, since that is an answer.

**What failed** The first fix asked for 15 s, and then let `--lost` stand for both places. An outage can last longer, and wrong keys were not waited for at all.

**Test** `a_short_outage_is_not_taken_for_a_loss` and `a_place_that_cannot_be_read_is_given_up_only_by_name` in `crates/rootbook/tests/operations/lost_history.rs`.
