# A ledger node that was down for some quiet hours replays its log in quadratic time

**Status:** fixed

**Found by** a model that tested the system's edges.

**How it showed** After 20,000 batches of one row, a returning node took about 250 s to be level. One that had been paused took 10 s.

**Cause** At a start nothing is known to be committed, so the driver read the whole backlog. Each turn of its loop then hashed every command that it held.

**Fix** The log reports at most 256 entries or 64 MiB past the commit.

**Cost** An open batch's rows past that wait for a commit before they go into the tree.

**Test** `crates/raft/tests/cluster/backlogs.rs`: `a_returning_node_is_not_given_its_whole_backlog_before_a_commit`.
