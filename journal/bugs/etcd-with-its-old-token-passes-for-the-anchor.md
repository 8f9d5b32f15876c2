# An etcd that was restored with its old token passed for the real one

**Status:** fixed

**Found by** a model that read the code.

**Cause** An anchor's place was the cluster's id and the revision of slot 0, and its servers were the members' ids. Such a restore keeps all three.

**Fix** It [begins a new log](../copied-anchors.md), which shows. It then stands in for no witness, until a leader that has passed the rollback check finds its own newest slot there.

**Test** `a_snapshot_that_is_restored_with_the_old_token_is_told_from_a_restart` in `crates/objects/tests/stores/etcd.rs`.
