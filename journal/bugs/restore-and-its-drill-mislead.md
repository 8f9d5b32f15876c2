# Three messages of `restore` and its drill misled

**Status:** fixed

**Found by** models that tested the operator's tools.

| How it showed | Fix | Test, in `crates/rootbook/tests/operations/` |
|---|---|---|
| Without the anchor's variables, it first advised `anchor found --lost`. | The cause comes first, and the advice goes by its kind. | `a_drill_whose_keys_are_refused_advises_the_right_ones` |
| `--drill BACKUP` named only the batch that it reached with the store's help. | It also says how far the backup alone goes. It still reads the store, as the restore would. | `a_drill_reaches_the_root_beside_a_running_ledger_and_changes_nothing` |
| With `--last-saved-id`, it did not remark on later batches that were saved. | It names them. | `the_deltas_of_the_latest_batches_come_back_from_proof_servers_with_key_ranges` |
