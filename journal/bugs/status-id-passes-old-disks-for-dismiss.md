# `status` showed a relay's id as the ledger's

**Found by** a model that tested the operator's tools.

**How it showed** The ledger came back from snapshots at id 3, and a relay that their roster lacked had id 6. `status` showed 6, so the operator dismissed the lost followers, and batch 4 was signed again.

**Cause** `status` took the highest id of any server, and `dismiss` asked no follower.

**Fix** `status` takes its batch, root and id from ledger nodes while one gives them. `dismiss` refuses while a server that it does not name is ahead of them.

**Test** `crates/client/src/status.rs`: `the_id_is_a_followers_only_if_no_ledger_node_gives_one`. `crates/admin/src/members/dismiss.rs`: `nobody_is_dismissed_while_another_member_is_ahead_of_the_ledger`.
