# Comparing heads over a minute old needed a relay

**Found by** a model that tested the history.

**How it showed** With no relay, `auditor compare` exited 2, even for a real fork in the last 63 headers.

**Cause** Beyond the last 128, an auditor kept only every 64th header.

**Fix** It keeps every header of the last twelve days in `data/headers/`. Hashes would be smaller, but are no evidence of a fork.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `heads_that_have_left_the_recent_ones_are_compared_with_no_other_node`.

**Cost** 361 bytes a batch, up to 722 MiB, written behind the cosignature with one sync in 32 batches. None is written while under 256 MiB is free. Those, and batches from before the upgrade, still need a relay.
