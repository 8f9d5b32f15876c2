# A file that was passed on got the passing node's own refusal

**Found by** a model that tested the fixes to the spool and to plain HTTP.

**How it showed:** A removed ledger node that still ran answered a `PUT` with 403, "this key is not in the roster". While dcf91ee led, an upgraded node answered 404. Neither is worth a retry, and both had been redirects.

**Cause:** The leader's answer was given as it came, though it was about the node's call and not the exchange's.

**Fix:** These two become 503, with the cause and the leader's name.

**Test:** `a_node_that_the_leader_shuts_out_sends_the_caller_there` in `crates/ledger/tests/cluster/uploads.rs`.

**Cost:** A replaced key that only the leader knows of gets 503 from other nodes, until they have the roster.
