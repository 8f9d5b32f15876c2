# curl exited 0 on a batch that was not saved

**Found by** a model that tested the known faults of the core (`known-core`).

**How it showed:** Without `-L`, the manual's command took the 307 of a node that does not lead for a success.

**Cause:** curl fails only on a status from 400 up.

**Fix:** The node passes the file to the leader as it comes, and gives the leader's answer, or 504 if the lead changes. It names the key that it was called with, which the leader holds against its own roster. A 503 would have broken every caller that follows the redirect.

**Test:** `any_node_gives_the_leaders_answer_to_a_file` and `the_leader_takes_a_passed_file_only_for_a_key_that_may_submit` in `crates/ledger/tests/cluster/uploads.rs`.

**Cost:** A new route between ledger nodes. While an older release leads, an upgraded node answers a `PUT` with that leader's 404, so send it to the leader.
