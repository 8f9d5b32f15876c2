# A short disk lost history, or stopped batches

**Status:** fixed

**How it showed** Disks too small for eight days, a brief want of inodes, or a brief shortage after a long pause erased deltas, and those batches could no longer be rebuilt. A disk that filled within ten minutes, or just after a restart, stopped batches.

**Cause** A feed server's deltas were the only copies. So it had to choose between erasing them and waiting, by a guess at how long the shortage would last.

**Fix** The store has every kept batch, and the [cache](../delta-cache.md) gives way at once. A store in a folder needs room for all that it keeps.

**Test** `small_disks` in `crates/rootbook/tests/commands`, and `disks` and `past` in `crates/feed/tests/feed`.
