# A slow writer put an older `seen` back

**Found by** a model that tested the known issues of the core.

**How it showed** One command took 9 s to sync. A second went on without the lock, and the first then replaced its header.

**Cause** `seen` was written without the lock after 5 s.

**Fix** Without the lock a writer makes `seen.BATCH`. Readers take the highest of all, and the holder folds those files into `seen` before and after it writes.

**Test** `crates/rootbook/tests/operations/seen.rs`, `a_writer_that_is_paused_with_the_lock_cannot_put_an_older_header_back`; `clients/python/tests/test_folder.py`, `test_a_paused_writer_cannot_put_an_older_header_back`.
