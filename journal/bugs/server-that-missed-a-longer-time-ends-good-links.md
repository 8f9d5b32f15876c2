# A proof server that missed a longer `links --last` ends good links

**Status:** fixed

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md). No release had it.

**How it showed** A server was paused while links went from a second to a day. Once back, it said 401 to every link from its absence, for good.

**Cause** It raised its mark of ended links by the setting that it happened to hold.

**Fix** It raises that mark only if most ledger nodes, asked after it has read the clocks, have no later record. The latest time that the clocks have reached is kept apart from it, and needs no setting.

**Cost** One more call to each ledger node and relay every 2 s, while links expire.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `links_that_were_issued_while_a_server_had_missed_a_longer_time_work_once_it_knows`.
