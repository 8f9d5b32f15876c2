# `can-stop` gave up a delta that could not be read

**Found by** a model that tested the operator's tools.

**How it showed** The only copy of a delta failed to be read for 11 minutes, and `can-stop` let its node go.

**Cause** It went by what the leaving node said that it had. After ten minutes, "cannot read" counted as "has none".

**Fix** Old deltas are in the store. For the rest, `can-stop` asks whether the other ledger nodes have every batch after `stored`, and no clock enters that.

**Test** `crates/rootbook/tests/operations/replacing.rs`, `a_node_that_cannot_read_the_only_copy_of_a_batch_is_no_spare`.
