# A pin's lost slice kept its other slices from being copied

**Found by** the simulator, in `--members` seed 620.

**How it showed** Both proof servers were wiped after the ledger nodes had given up batch 0. `ledger remove` was then refused for ever, with "only ledger-4 has all of pinned batch 0". Every node logged that no server had slice 0.

**Cause** The writer of a pin stopped at the first slice that it could not make. So nobody copied the later slices, and their last holder was needed for good.
That seed no longer replays, so it is inferred from its log that `ledger-4` had some slices. The test shows this cause on real processes.

**Fix** After a failure, the writer still takes each slice of which it or another server has a copy at that very batch.

**Test** `crates/rootbook/tests/commands/past/bases.rs`, `what_is_left_of_a_pin_is_copied_though_its_first_slice_is_lost`.

**Cost** A second pass after a failed write. A slice that could only be replayed from an earlier pin still waits behind a lost one.
