# `/readyz` said ready while every proof was refused

**Found by** a model that tested the storage engine.

**How it showed.** With its segments cut and the ledger down, a proof server refused 100 of 100 proofs and stayed ready.

**Cause.** Readiness never looked at the damaged slices.

**Fix.** It gives 503, and `status` says `joining`, while a slice is known to be damaged.

**Test.** `crates/follower/src/prover/tests/refusals.rs`: `a_server_is_not_ready_while_a_slice_is_damaged`.

**Cost.** A server leaves the load balancer for the length of any repair, though it could prove its other slices.
