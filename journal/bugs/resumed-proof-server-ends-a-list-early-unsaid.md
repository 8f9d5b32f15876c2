# A proof server that is behind ends a list of changes early, and nothing says stale

**Status:** fixed

**Found by** a model that tested the clients.

**Trigger** A proof server is paused, 40 batches are saved, a user asks the page for the changes up to now, and the server resumes.

**How it showed** The page listed no change, with no warning, and offered to save that.

**Cause** With no end named, `POST /v1/changes` ended at the server's own newest batch, with no round of freshness. The page goes by the `stale` of a later request, by when the server had caught up.

**Fix** The server catches up first, as it does for a time after its newest batch, and answers 503 if it is not fresh within about 3 s.

**Cost** Such a list waits for a round of freshness, and needs most ledger nodes, where one was enough. A list with a named end is as before.

**Test** `a_server_that_is_behind_lists_only_a_period_whose_end_is_named` in `crates/follower/src/prover/tests/changes.rs`.
