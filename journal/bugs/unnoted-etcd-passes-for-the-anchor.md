# A restored etcd passed for the anchor if its log could not be compared

**Status:** fixed

**Found by** a model that read the code.

**How it showed** A snapshot from an earlier release, restored with the old token, stood in for silent witnesses. By the code, so did any snapshot if the user was denied `Status`.

**Cause** With no note of [the log's length](../copied-anchors.md), or no answer about it, the log was taken for the old one.

**Fix** It is taken for a new one, so that etcd stands in for nobody until a leader that has passed the rollback check has noted it.

**Cost** Until then a cold start waits for every witness, as with a folder, and a `restore` wants every ledger node stopped. For a user that is denied `Status` that lasts until it is allowed.

**Test** `a_restored_snapshot_with_no_note_of_the_log_does_not_pass` in `crates/objects/tests/stores/etcd.rs`. The denial was not run, since only etcd 3.4 was at hand.
