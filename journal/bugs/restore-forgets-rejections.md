# A restore forgot rejections

**Found by** a model that tested the core's known issues (known-core).

**How it showed.** A `PUT` with no ticket, of an id that was called rejected, was saved after a restore, though a surviving log held the fence.

**Cause.** The new log began with no fences.

**Fix.** It takes on those of every surviving log. It begins at index 1, since a fence stops only tickets below its index.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `the_rejections_in_a_surviving_log_outlast_a_restore`.

**Cost.** With no surviving log, nothing knows which ids were rejected. [A later fix](restore-without-a-log-forgets-rejections.md) deals with that, and moves the log's start. [Another](restore-trusts-old-logs-for-rejections.md) replaced this fix and its test.
