# A halted proof server proved nothing once it restarted

**Found by** a model that tested the core.

**How it showed** After a wrong batch, a halted server proved the sound roots and said `stale`. Restarted, it answered 503 for every batch, pins included.

**Cause** On old evidence the follower returned before it had restored its tree, and the server opened only once it had reached the feed's head.

**Fix** A halted proof server restores to exactly its last accepted header, and opens when it has that tree. It accepts nothing more, says `stale` and is not ready.

**Test** `crates/follower/src/prover/tests/halting.rs`, `a_halted_server_proves_its_last_sound_root_as_stale_and_stays_halted`.

**Cost** As at any start, it needs a feed server that has the deltas since its segments.
