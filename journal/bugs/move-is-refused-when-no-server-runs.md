# `move` is refused after a restore that no server survived

**Found by** a model that tested the fixes to changes of members.

**How it showed.** Every server's machine was lost. `restore` succeeded, but `move` would give no node its new machine, since no server answered. A wrong host could not be mended before the first start either. The last release allowed both.

**Cause.** The fix for [a roster that reached no server](roster-that-reached-no-server-never-spreads.md) let only additions precede a start.

**Fix.** A move may too, while no server answers and a ledger node's folder has what `init` or `restore` wrote (`admin/src/members/changes.rs`). The moved node offers its roster to every server that refuses its key, so the change spreads even if that data was only left behind.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `nodes_can_be_moved_while_no_server_runs_only_if_the_ledger_awaits_a_start`.
