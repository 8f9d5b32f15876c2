# A stopped node's wrong clock helped to date a header a year ahead

**Found by** a model that tested the commit path.

**How it showed** One follower's clock jumped ahead, and it was stopped. Within a minute another's jumped too, and the next header was dated a year ahead.

**Cause** A silent peer's last reading counted for 60 s.

**Fix** A reading is dropped as soon as a question fails, and lasts at most 5 s.

**Test** `crates/ledger/tests/cluster/clocks.rs`: `a_stopped_nodes_wrong_clock_does_not_second_another`.
