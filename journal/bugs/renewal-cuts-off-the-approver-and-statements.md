# A renewal cut off the approver, and statements

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** `approve`, `statement` and `totals` reached no server from their own copies of the folder.

**Cause** Only programs that run for long, and commands that change the cluster, fetched records.

**Fix** Those commands first take what the first server to answer has. The approver may now read the records.

**Test** `the_approver_and_a_copy_that_submits_nothing_outlast_a_renewal`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** One more call for each, and up to 2 s if every server is silent. The desk still needs the roster sent to it.
