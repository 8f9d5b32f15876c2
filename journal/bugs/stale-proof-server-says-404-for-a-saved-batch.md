# A stale proof server says 404 for a saved batch

**Status:** fixed

**Found by** a model that tested the core against its promises.

**How it showed** A server that was cut off said 503 at `/v1/checks`, but 404 at `/v1/proofs` and `/v1/roots/N`. A balancer tries another server only after a 503.

**Cause** Only one route asked whether the server was stale. `/v1/assets/N` had the same fault.

**Fix** The router does that for every 404 but an unknown path. A halted server is stale, so it too says 503.

**Cost** Each such 404 waits for a round of freshness.

**Test** `crates/follower/src/prover/tests/mod.rs`: `a_stale_server_calls_nothing_still_to_come`.
