# A killed `join` left an auditor that could neither join nor start

**Found by** a model that recorded runs under load and faults.

**How it showed** The repeat said that it had joined, and the node that `roster.toml` was missing.

**Cause** Any record in the folder meant that it had joined.

**Fix** It has joined once it has the record of the token and a roster, which is written last. Otherwise the chain of the token takes the place of what is there. That is also the way on for an auditor that holds a record which a restore has lost.

**Test** `a_token_finishes_a_killed_join_and_replaces_records_that_the_cluster_has_lost`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** None.
