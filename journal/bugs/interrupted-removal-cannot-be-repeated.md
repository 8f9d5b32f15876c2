# An interrupted `prover remove` or `ledger unsplit` cannot be repeated

**Found by** a model that tested changes of members (`members`).

**How it showed.** Killed before its push, the command was refused when repeated, and the member stayed admitted.

**Cause.** Both took a member that the exchange's roster lacked for a wrong name.

**Fix.** Both recognise a former member by its own folder, as `relay remove` does, and hand the roster out.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_removal_that_reached_only_the_exchanges_folder_can_be_repeated`.
