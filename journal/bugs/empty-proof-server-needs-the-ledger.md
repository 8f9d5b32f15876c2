# An empty or damaged proof server could not start while the ledger was down

**Found by** a model that tested the engine.

**How it showed** With no `data/`, or one segment cut, a server answered 503 until a ledger node was back, though a relay and another proof server were up.

**Cause** Only ledger nodes served snapshot pieces. Relays pass the call on.

**Fix** When its feed has no piece, a proof server takes one from another that holds the slice, and checks it against the signed table as always. It comes without a blinder, like a segment from its own disk, and the next delta supplies that.

**Test** `crates/follower/src/prover/tests/ranges.rs`, `an_empty_server_whose_feed_has_no_pieces_takes_its_twins`.

**Cost** The other server must have its tree up, and a relay the deltas since its segments. Ledger nodes that are silent, and do not refuse, cost each piece their time-outs first.
