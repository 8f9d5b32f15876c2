# A returning ledger node never compacts while it catches up, fills its disk and stays `joining`

**Status:** fixed

**Found by** a model that tested peak loads.

**Trigger** One ordinary fault. A ledger node with `memory_mib = 256` and a disk of 1.8 GB misses 16 million changes, under three minutes of full load. Its tree is 50 MB.

**How it shows** It keeps every missed change three times: as a delta, in restart caches and in spill files. With the disk full it takes 1 GiB of memory, and waits for room for ever, though the ledger is idle. A restart ends the same way. With 4,096 MiB it passes.

**Cause** The compaction limit starts at genesis (`crates/ledger/src/run.rs`). It and the cache's floor rise only in `crates/ledger/src/commit/checkpoints.rs`, which waits for the restore to end. Nor does a ledger node skip ahead while peers have the deltas (`crates/replica/src/restore/mod.rs`). Those keep 4 GiB, and up to 72 GB while the store is away.

**Fix** A task of its own (`crates/ledger/src/storing/room.rs`) raises the compaction limit during a restore, as far as the archive has synced, and moves the cache's floor behind the segments. A merged replay also ends once the deltas that it has fetched are a third of the disk's room, and the restore then lets compaction catch up. Without that wait the replay still filled the disk first.

**Cost** Shorter merged replays on a short disk.

**Test** `crates/ledger/tests/cluster/short_disks.rs`: `a_returning_node_catches_up_on_more_than_its_disk_holds`.
