# A revocation that reached no server exits 0

**Found by** a model that tested changes of members (`members`).

**How it showed.** `auditor revoke` ran while the servers were stopped. They never got the roster, and the auditor went on reading.

**Cause.** Members fetch rosters only from servers, and a push that reached none was only a note.

**Fix.** Most ledger nodes must answer before a change, and take its roster after, or the command fails (`admin/src/members/changes.rs`). A stopped node counts if it runs from the cluster folder itself.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_change_needs_most_ledger_nodes_unless_it_moves_one`. Also `a_change_that_most_ledger_nodes_did_not_take_fails_until_they_do`.

**Cost.** Nobody can be revoked or added while most ledger nodes are down. Moving a ledger node needs only one server. A move, or a change that shuts nobody out, needs none if none answers and the folder still has what `init` or `restore` wrote for the first start.
