# A request for the newest root got 410, "too old"

**Found by** a model that tested the storage engine.

**How it showed.** Short of memory and under a backlog, a server refused most large requests with a batch that the user never named.

**Cause.** The root left the window during a slow proof, and only the path for key ranges turned that into 503.

**Fix.** Both paths give 503, which clients retry.

**Test.** `crates/follower/src/prover/tests/refusals.rs`: `a_root_that_the_user_did_not_name_is_never_called_too_old`.
