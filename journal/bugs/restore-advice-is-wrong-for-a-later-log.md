# `restore` asked for a disk that did not exist, when a later log hid the last saved id

**Found by** a model that reviewed the fix for [a restored log's term](one-disk-from-before-a-restore-takes-over.md), which brought it.

**How it showed** One log held the last saved id. A restore was made without it, and nothing was submitted. A second restore with both disks refused, and advised moving the other log away only if it was from before an earlier restore.

**Cause** A restored log now ranks first, so the log that stands in the way can be the later one.

**Fix** The advice also covers a log from after a restore that lacked the holder's log, if no batch was saved since.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_restore_names_the_log_that_stands_in_the_way_of_the_last_saved_id` now asserts that advice too.
