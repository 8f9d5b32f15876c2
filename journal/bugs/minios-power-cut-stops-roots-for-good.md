# One power cut of MinIO's machine stops roots until an operator acts

**Status:** fixed

**Found by** a model that tested durability.

**How it showed** MinIO 2025-01-20, with its default settings, lost a slot that it had confirmed. Nothing was saved until `anchor found --lost --lacks`.

**Cause** It confirms an object before that is durable. `strace` shows a file written with `O_DSYNC`, and then renamed into place with no sync of the folder.

**Fix** On MinIO, the last slot counts only once it has a tag. To tag an object, MinIO writes and syncs a new file on that object's own drives (`writeAllMeta` in its `cmd/xl-storage.go`),
which commits the journal with the earlier rename in it. The writer tags its slot, and then reads it again, since the power may have gone in between and another writer taken the name.
A read's answer says whether there is a tag, so a reader does the same only if it finds none. A replica is never tagged.

With curl against one drive, a power cut straight after a `PUT` lost the object 10 times of 10 on ext4, and 10 of 10 on XFS. After a tag it lost none of 10 on either.

**Set aside** Writing the lost slot again. In one history the bucket has lost only slot n. In another, a restore elsewhere took slot n + 1 and released a batch, and the bucket has lost all from n on. The old ledger sees the same in both, and going on forks the second.

**Tried** A second `PUT` under another name, which also saved the slot, in 6 runs of 6. But a reader cannot see that it was made, and with several sets of drives it reaches another journal.

**Cost** On MinIO a claim takes three round trips for one, and two syncs. Other services are asked nothing more.

**Left** Keys without `s3:PutObjectTagging` pay the round trips and gain nothing, and the node warns of that. The fix rests on a journal that commits in order, so other file systems still need `MINIO_FS_OSYNC=on`. So do the history's objects, which are not tagged.

**Test** `crates/objects/tests/stores/unsynced.rs`. `no_power_cut_takes_a_slot_that_anybody_was_told_of` starts a second caller, and cuts the power, at every step of a claim. It fails without the tag, and without the second read.
