# A fresh answer is older than an earlier `cosigned=true` answer of the same server

**Status:** fixed

**Found by** a model that tested the core against its promises.

**How it showed** With key ranges, a server gave a cosigned answer at batch 3, and then one for a lagging range at batch 2, with `"stale": false`.

**Cause** Each kind of answer noted its own batch, and this kind did not.

**Fix** `Admitted::finish` notes it for every proof. Moments and lists of changes note theirs too.

**Cost** None.

**Test** `crates/follower/src/prover/tests/ranges.rs`: `no_fresh_answer_is_older_than_an_earlier_answer_at_the_newest_cosigned_root`.
