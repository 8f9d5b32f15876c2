# `can-stop` counts by the folder's old roster

**Found by** a model that tested changes of members (`members`).

**How it showed.** From a copy that lacked two added ledger nodes, it agreed to stop one of the three that ran, of five.

**Cause.** It never fetched the roster.

**Fix.** It takes the servers' newest first, and says no if theirs is a rival.

**Test.** `crates/rootbook/tests/operations/can_stop.rs`, `ledger_nodes_that_an_old_copy_of_the_folder_lacks_are_counted`.
