# One power cut of MinIO's machine stops roots until an operator acts

**Status:** open

**Found by** a model that tested durability.

**How it showed** MinIO 2025-01-20, with its default settings, lost a slot that it had confirmed. Nothing was saved until `anchor found --lost --lacks`.

**Cause** It confirms an object before that is durable.

**Fix** None in Rootbook, so this is open. With `MINIO_FS_OSYNC=on`, the script's four power cuts cost nothing, in one run.

**Set aside** Writing the lost slot again. In one history the bucket has lost only slot n. In another, a restore elsewhere took slot n + 1 and released a batch, and the bucket has lost all from n on. The old ledger sees the same in both, and going on forks the second.

**Tried** Forcing the slot to disk with a second write, whose sync commits the file system's journal. With curl against one MinIO drive on ext4, a power cut straight after one `PUT` lost it in 6 runs of 6, and after a second `PUT` in none of 6. Each took 3 to 12 ms.

That was not built. Other nodes read a slot before its writer's second `PUT`, so each would have to write and then read again before it believed a new slot: three round trips for one in every commit. And it rests on one journal holding both objects, which MinIO does not promise and several sets of drives do not give.

**Test** `testing/known/durability/minios-power-cut-stops-roots-for-good.py`, expected to fail. `an_emptied_shortened_or_copied_anchor_is_never_taken_for_the_real_one` in `crates/ledger/tests/cluster/anchor.rs` shows the stop.
