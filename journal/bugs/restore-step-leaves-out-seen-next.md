# Restore's first step missed the newest header

**Found by** a model that tested earlier leads.

**How it showed** After a power cut the header was only in `.seen.next`, which the step does not name.

**Cause** The rename to `seen` was never synced.

**Fix** As for [power-cut-leaves-seen-a-batch-behind](power-cut-leaves-seen-a-batch-behind.md).

**Test** `crates/rootbook/tests/operations/seen.rs`, `nothing_is_called_saved_before_the_folder_is_synced`.
