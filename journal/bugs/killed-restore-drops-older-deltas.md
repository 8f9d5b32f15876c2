# A killed restore dropped a surviving disk's older deltas and cosignatures

**Found by** a model that reviewed the fix for [a restore's pins](restore-drops-a-surviving-disks-pins.md).

**How it showed** `restore` was killed once it had set a surviving disk aside, and run again. It exited 0, and the older deltas and cosignatures were only in `data.old-N`, which the manual says to destroy.

**Cause** The old contents of `data/` were moved out one by one, and then the new ones in. The next run removes drafts, and reads only `data/`.

**Fix** The old contents go to `data/.replaced`, the archive first. The new ones come in, the archive last. Only then does that folder become `data.old-N`. A run that finds the old archive there, and none in `data/`, puts everything back before it reads any disk. So the disk is checked against the history like any other, and may itself be the backup. A `data/` that has an archive is never put back, so nothing that a node has written is removed.

**Not chosen** An atomic exchange of two folders: `data/` may be a mount point, and not every file system has that call. Reading `data.old-N`, which may be of another history.

**Test** `crates/rootbook/tests/operations/restore_faults.rs`: `a_restore_that_is_killed_at_any_rename_on_a_surviving_disk_keeps_as_much_when_run_again`. A script also killed it at 79 renames with `data/` on another file system, in half of the tries twice, and got the same files each time. No power cut was tried.

**Cost** A few more syncs of folders for each node.
