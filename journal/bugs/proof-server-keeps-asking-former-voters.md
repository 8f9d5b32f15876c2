# A proof server asks only former voters, and stays stale

**Found by** a model that tested changes of members (`members`).

**How it showed.** A ledger grew from one node to three, and the first died. A proof server with the newest batch said `stale` for good.

**Cause.** Only an answer from the voters that it remembered could correct that list.

**Fix.** A round that fails forgets the list, so the next asks every ledger node of the roster.

**Test.** `crates/follower/src/prover/freshness/tests.rs`, `the_new_voters_are_found_once_the_former_are_gone`.

**Cost.** The round that finds this out still says `stale`.
