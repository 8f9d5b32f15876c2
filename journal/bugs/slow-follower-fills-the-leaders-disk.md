# A follower that answers slowly fills the leader's disk

**Status:** fixed

**Found by** a developer, a model, in openraft's source, while fixing [the follower's side](slow-ledger-node-fills-its-disk-with-its-log.md). It was shown only on simulated nodes.

**How it showed** With one follower's disk at 500 ms a write, the leader's log grew with the load, though the leader asked for a purge after every checkpoint.

**Cause** openraft purges nothing that a stream has yet to send, and a stream whose answers come in time never ends.

**Fix** The leader ends a stream that holds up more than `backlog_bytes` or `backlog_entries`, and the follower gets a checkpoint.

**Cost** Such a follower catches up from deltas or pieces, and not from the log.

**Test** `crates/raft/tests/cluster/backlogs.rs`: `a_follower_that_is_slow_to_answer_does_not_fill_the_leaders_disk`.
