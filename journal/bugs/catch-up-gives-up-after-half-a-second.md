# `catch_up=true` gave up after half a second

**Found by** a model that tested the engine.

**How it showed** With three batches on their way, the answer came after 500 ms from before them all, though they arrived within the promised second.

**Cause** A round that found the server over two batches behind ended as plain `stale`, and forgot how far the ledger was.

**Fix** Such a round gives that batch, and the request waits for it until a second after it arrived.

**Test** `crates/follower/src/prover/tests/mod.rs`, `catching_up_outlasts_a_round_that_found_the_server_behind`.
