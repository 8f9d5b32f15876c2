# A lagging MinIO replica passed for the anchor, and `restore` forked unasked

**Status:** open for a snapshot of the disks, and fixed for a replica

**Found by** a model that tested real services.

**How it showed** The first site was lost while replication lagged by three batches. `restore` in the second went on from batch 5 with no warning, and batch 6 got two receipts.

**Cause** An anchor's place was its URL and the time of slot 0. Replication keeps both.

**Fix** An object that the service calls a `REPLICA` is another place, for every anchor. A new anchor also records slot 0's version, which tells apart a copy that only keeps the time. For etcd, whose id outlasts `--force-new-cluster`, the leader notes the members' ids. Once most of those are gone, the anchor stands in for no witness.

**Set aside** The endpoint as part of the place: nodes reach one bucket by several. etcd's members as part of it: replacing one is routine.

**Since** A leader notes slot 0's version beside an anchor that an earlier release founded, and a copy with another stands in for no witness.

**Not covered** A copy that keeps the time, is not marked as a replica, and is of a bucket with no versions. [A snapshot of the service's own disks](../copied-anchors.md#what-no-program-can-tell), which `testing/known/admitted/snapshot-of-a-buckets-disks-passes-for-the-anchor.py` shows.

**Test** `a_replica_or_a_copy_that_keeps_the_time_is_another_place` in `crates/objects/tests/stores/replicas.rs`, and `an_etcd_that_is_rebuilt_from_one_member_stands_in_for_no_witness` in `crates/rootbook/tests/operations/stale_anchors.rs`.
