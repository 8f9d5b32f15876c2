# A halted proof server proves nothing once it restarts

**Status:** open. No fix has been tried.

**Found by** a model that tested the core.

**How it showed** After a wrong batch, a halted server proved the sound roots and said `stale`. Restarted, it answered 503 for every batch, pins included.

**Cause** `follow_until_halted` in `replica/src/follower/mod.rs` returns on old evidence before it restores the tree, and `require_caught_up` in `follower/src/prover/server.rs` also guards the pins.

**Test** `testing/known/core/restarted-halted-proof-server-proves-nothing.py`, expected to fail.
