# A snapshot that stands in for a damaged one is never copied, so a new backup has none and cannot be used

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** One bad bit in the oldest snapshot, and a first backup (or a move) afterwards. The store has snapshots 0 (damaged) and 1, and passes `restore --drill`. `backup` says "all is copied but 1 of the objects", which is untrue: the backup has no snapshot, and `--verify` says that it cannot be used. By the code, it can restore nothing until the next multiple of 32,768 batches, and never the batches before that. `anchor found --store` is refused too, by the code until the floor passes.

**How it shows** After a ledger node has made up for a damaged snapshot, a new backup does not copy the stand-in, so it has no snapshot at all and "cannot be used", and the store cannot be moved.

**Cause** Crates/archive/src/copying/choosing.rs `bases` and `snapshots` copy only the policy's bases and multiples of SNAPSHOT_BATCHES. crates/ledger/src/storing/snapshot.rs writes one at any batch, which only a listing finds (as entries.rs now does).

**The right result** When a snapshot is lost, list and copy the later lasting ones, so that `--verify` says "can restore batch 300".

**Fix** For a lasting snapshot that is harmed, a copy takes the next sound one in its run. A backup still exits 1, since the batches before that one are in neither place.

**Test** `a_backup_takes_the_snapshot_that_makes_up_for_a_damaged_one` in `crates/archive/tests/history/regaining.rs`.
