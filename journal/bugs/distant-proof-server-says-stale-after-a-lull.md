# A distant proof server said `stale` after a lull

**Found by** a model that tested the engine.

**How it showed** With the ledger nodes 300 ms away and no request for 35 s, five answers in a row said `stale` at the newest batch.

**Cause** Idle connections close after 15 s, and a handshake and a question did not fit in a round's 500 ms.

**Fix** The server has one connection to each ledger node for every round that may overlap, and one more. Each second it asks its question on the next of them.

**Test** `crates/follower/src/prover/freshness/tests.rs`, `in_a_lull_a_connection_is_kept_in_use_for_every_round_that_may_overlap`.

**Cost** One question a second, and nine open connections, from each proof server to each ledger node.
