# A spool did not watch its clock while the ledger was away

**Found by** a model that tested the clients and connectors.

**How it showed** Batches that another program spooled under a slow clock stayed dated early, though `spool follow` ran throughout.

**Cause** A file is marked when it is first listed, and the folder was listed only while no batch waited.

**Fix** It is listed every second during both waits: for a leader, and for an outcome.

**Test** `a_spool_watches_its_clock_while_the_ledger_is_away` in `crates/rootbook/tests/commands/slow_clock.rs`, seen to fail without the fix.
