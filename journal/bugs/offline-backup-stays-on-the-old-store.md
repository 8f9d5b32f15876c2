# After a move, `backup --offline` succeeded and copied nothing

**Found by** a model that followed up suspected faults.

**How it showed** With batch 30 stored, `--follow` stayed at batch 10 in silence, and a run with an old `store.toml` exited 0.

**Cause** The store was opened once, and one that was left looks like an idle ledger's.

**Fix** Each pass reads `store.toml` again. A move writes `left/GENERATION` in the old store, and a run that finds it fails. A run also follows the anchor's successors, if it can reach them, which shows a move by `19374bec` or from a store that took no write. If neither the old store nor its anchor took a write, the move only warns: the old places are then byte for byte those of an idle ledger.

**Test** `an_offline_backup_follows_a_moved_store_or_fails` in `crates/rootbook/tests/operations/backups_in_use.rs`.
