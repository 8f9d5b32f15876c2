# A killed restore from the surviving node's own folder could not be repeated

**Found by** a model that tested the operator's tools.

**How it showed** `restore -c c c/ledger-1` was killed while it replaced that node's data. The same command then said that the folder "holds no batch". Nothing was lost, but the only usable copy was in `.restoring/`, which no message names.

**Cause** The backup is verified first, and the killed run had emptied it.

**Fix** That for [a killed restore's older deltas](killed-restore-drops-older-deltas.md): a run puts back what a killed one had moved out, before it reads any disk. The tester's script and its control pass with it.

**Test** `crates/rootbook/tests/operations/restore_faults.rs`: `a_restore_that_is_killed_at_any_rename_on_a_surviving_disk_keeps_as_much_when_run_again`, whose second round has the node's own folder as the backup.

**Cost** None of its own.
