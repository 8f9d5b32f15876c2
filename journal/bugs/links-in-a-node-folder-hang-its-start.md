# Links in a ledger node's folder hung its start

**Found by** a model that tested the core.

**How it showed.** With a link `cluster -> ..` in each ledger folder, no node listened, and each took 30 MB more every second.

**Cause.** [The sync of copied files](copied-data-is-never-synced.md) followed every link, and did not remember where it had been. It was never released.

**Fix.** Each file and folder is visited once. Outside `data`, only the folder's own entries are.

**Test.** `crates/rootbook/tests/commands/restarts.rs`, `links_that_lead_in_circles_do_not_hold_up_a_ledger_node`.
