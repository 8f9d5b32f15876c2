# A MinIO with half its servers down passes for an emptied anchor

**Status:** open for the advice and the drill, and otherwise fixed

**Found by** a model that tested real buckets and etcd.

**Trigger** Several faults. Of four MinIO servers, one is down for a while, and returns as two others go down. No disk is lost.

**How it shows** MinIO answers `404 NoSuchKey` for what the first missed. `status` says that the anchor "has been emptied or put back", and advises `anchor found --lost --lacks 12`. With `--store`, that exits 0 with no `--gone`, leaves the sound anchor open, copies no history, and drops a confirmed pin without naming it. In a run with no pin, `restore --drill` exited 0 at batch 5 of 10.

**Cause** `says_absent` (`crates/objects/src/bucket/failure.rs`) takes that code as certain, and `shows_nothing` (`crates/admin/src/next_anchor.rs`) relies on it. The manual's own version of MinIO gives it without a quorum. See minio/minio#21603, by which it also ignores `If-None-Match` then.

**Fix** `anchor found --lost` first tries a write. A place that takes none counts as silent, so giving it up needs `--gone`. Any move also tries the old store, which may be apart from the anchor. There only silence or a 5xx counts, so a store that is full or read-only is still copied.

**Not covered** `status` may still advise the command, which then refuses. `restore --drill` writes nothing, and so believes such a bucket.

**Test** `a_bucket_that_takes_no_write_is_not_believed_to_lack_anything` in `crates/rootbook/tests/operations/harmed_anchors.rs`.

**Test of what is left** `testing/known/services/half-a-minio-is-called-an-emptied-anchor.py`, expected to fail.
