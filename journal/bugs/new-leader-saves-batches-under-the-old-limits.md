# A new leader saves batches under the old limits

**Status:** fixed

**Found by** a model that checked a record of requests against every promise.

**How it showed** With two of three ledger nodes down, `most_in` was lowered to 500, and `limits` showed that. A deposit of 5,000 that was sent afterwards was saved once the nodes were back.

**Cause** A timer beside the leader logged new limits, up to half a second after an election.

**Fix** A leader logs the limits of its newest control record before it logs a close.

**Cost** One comparison for each batch, and one more commit before the first batch after such a change.

**Test** `crates/ledger/tests/cluster/limits.rs`.
