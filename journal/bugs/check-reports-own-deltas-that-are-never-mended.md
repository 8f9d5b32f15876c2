# `check` reports damage in `data/deltas/` that no run mends

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** A bit flipped in the oldest delta. `check` said that the node would repair itself, and still failed after a run.

**Cause** Only what a restart reads is checked and fetched again.

**Fix** Each copy is read whole once in every run. A damaged one is removed, and one that is damaged or unreadable is fetched again.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_servers_damaged_delta_goes_though_no_restart_reads_it`.

**Cost** One more read of each copy, in the background.
