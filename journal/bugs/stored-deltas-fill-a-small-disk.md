# Ledger nodes fill small disks with deltas that are stored already, and never resume

**Status:** fixed, but not run again at full size

**Found by** [the crash day](../runs/crash-day.md#results).

**How it showed** Deltas filled 7.2 GB of an 8 GB disk, with every batch stored. Roots did not resume, and `status` named no cause.

**Cause** A restart needs the deltas since the oldest segment. Only new batches brought compaction due, and a full disk took none. The cache's floor also moved only after a checkpoint, which waits for the archive. The run's own cause was not confirmed, but a small disk shows this one.

**Fix** `crates/ledger/src/storing/room.rs` compacts at full speed once that would free more than the disk has left. If it would free four times as much, the leader holds batches back. `status` says so, and also names a disk that takes no new segment.

Dropping deltas that a restart needs would also end it, but then a lost store and one restart could lose the ledger.

**What is left** The disk must hold the deltas of the latest 100 batches, and one more segment. Compaction cannot begin on a disk that something else has filled to the last byte.

**Cost** More compaction on a short disk.

**Test** `crates/ledger/tests/cluster/short_disks.rs`: `a_cycle_of_compaction_is_as_short_as_the_disk_needs`.
