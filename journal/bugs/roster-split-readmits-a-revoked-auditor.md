# An old copy of the cluster folder splits the roster

**Found by** a model that tested the known issues of followers and keys (`known-followers`).

**How it showed.** A relay missed a revocation. A second operator, with an old copy, reached only that relay and gave it a rival roster, which admitted the revoked auditor for good.

**Cause.** A change went on with whoever answered.

**Fix.** [Most ledger nodes must answer first](roster-that-reached-no-server-never-spreads.md), and one of them has the revocation.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_change_needs_most_ledger_nodes_unless_it_moves_one`.

**Cost.** `move` of a ledger node and `restore` must work without a majority, so they can still sign from an old copy if no server in reach knows better.
