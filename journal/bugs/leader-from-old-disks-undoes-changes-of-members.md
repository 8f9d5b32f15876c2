# A leader from old disks made a follower undo committed changes of members

**Found by** a model that tested the fixes to the rollback check, with the simulator. It was not shown on real processes.

**How it showed** Most disks went back to before two `ledger add`s. One node copied the newer log from an added node, and the others then elected a leader without it. That leader cut the log short, and an assertion of openraft failed. Release builds leave that assertion out.

**Cause** A follower stops before a leader that lacks a committed entry, but had heard of no commit since its start. openraft also counts every change of members but the last as committed.

**Fix** So does the follower's check.

**Test** `crates/raft/tests/cluster/two_pasts.rs`: `a_follower_that_has_heard_no_commit_stops_rather_than_undo_two_changes_of_members`.
