# A proof server that was ahead of its relays could not start

**Found by** a model that tested the engine.

**How it showed** After every node was killed, a server that had accepted batch 21 answered 503 until the ledger was back, though its relay had batch 20.

**Cause** The restore showed nothing until it reached the last accepted header, and waited for ever for that delta.

**Fix** When a delta has not come for a second, readers get the batch that the restore has reached, if its header is one that the server accepted. The restore goes on waiting, and answers say `stale` until it is done.

**Test** `crates/follower/src/prover/tests/mod.rs`, `a_server_that_restarts_ahead_of_its_source_proves_what_that_has_as_stale`.

**Cost** It does not help if the relays are behind its segments, or over about 100 batches behind.
