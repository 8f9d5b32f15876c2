# One server's fresh answers could go back

**Found by** a model that read the journal.

**How it showed** With two holders of a range, one of them a batch behind, the same request gave batch 1 and then batch 0, both fresh. That is within the promise of two batches, but a user saw a balance undone.

**Cause** Any batch within two of the ledger's would do, whatever had been answered before.

**Fix** A server remembers the latest batch that it has given as the newest. Holders are awaited until they reach it, and an older answer says `stale`.

**Test** `crates/follower/src/prover/tests/ranges.rs`, `no_fresh_answer_is_older_than_an_earlier_answer`.

**Cost** Just after a batch, a routed request may wait for its holder to get it. With the only holder's feed 1.3 s late, 8 of 29 routed answers said `stale`, and none before the fix. Two servers behind one load balancer can still differ by two batches.
