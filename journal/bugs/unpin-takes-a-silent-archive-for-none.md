# `unpin` took a silent archive for one with no delta

**Found by** a model that reviewed [the check in `unpin`](unpin-ends-a-pin-that-no-base-replaces.md).

**How it showed** The exchange's pin was the only base of a day, and only a relay still had the deltas after it. `unpin` ran while that relay restarted, and the day's batches were lost.

**Cause** The feed's client calls a delta gone once half of one tier says so, so that a dead server blocks no follower. The ledger node's 410 was enough, and `unpin` concluded that the pin served nothing.

**Fix** The delta counts as gone only if no relay or ledger node was silent.

**Test** `a_pin_stays_as_a_base_while_the_only_archive_with_its_deltas_is_silent`, in `crates/rootbook/tests/commands/past/unpin.rs`.

**Cost** While a feed server is silent, a pin of the last eight days may be kept though no archive has its deltas. For an older pin, `unpin` then names an end that has already passed.
