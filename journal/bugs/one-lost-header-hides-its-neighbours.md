# One header that every peer lacked hid its neighbours

**Found by** a model that tested the fixes to ledger nodes.

**How it showed.** One old header was damaged on all three ledger nodes, and no relay had it. An emptied node then said `ready` without the headers around it, which its peers had.

**Cause.** The repair kept nothing unless it got a whole gap, and stopped at its first failure.

**Fix.** With `skip=true`, `GET /v1/headers` begins at the first header that the server has, so a hole costs a few calls for each 4,096 headers. The repair keeps all that it finds, goes on downwards, and keeps asking for the rest. A header that every feed server has lost no longer makes `can-stop` refuse them all for ever.
No hash leads from the head to a header behind a hole. So if a stolen key signed it, only a ledger node is believed.

**Test.** `crates/feed/tests/feed/archive.rs`: `headers_that_no_peer_has_keep_no_other_out_and_cost_few_calls` and `behind_a_lost_header_only_ledger_nodes_are_believed_about_a_stolen_key`. `crates/feed/tests/feed/backfill.rs`: `a_header_that_all_have_lost_is_no_lack_unless_a_peer_is_silent`.

**Cost.** One optional parameter. Released servers ignore it, so what lies between a hole and the end of its run is copied only once they are upgraded.
