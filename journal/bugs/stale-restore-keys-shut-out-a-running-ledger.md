# What a killed `restore` had left let the next one shut out a running ledger

**Found by** a model that tested the operator's tools (`tools2`), by reading.

**How it showed.** With `.restoring/keys` in the cluster folder, `restore` went on to change the keys of a ledger that was running.

**Cause.** That folder alone marked a run as resumed, which skips the refusal and the trial round. It is made before anything changes, so the ledger could go on after a kill.

**Fix.** A run is resumed only if the exchange already uses the new key in that folder, or the roster lists it. Otherwise those keys are dropped.

**Test.** `crates/rootbook/tests/operations/unfinished.rs`, `keys_that_a_killed_restore_never_used_do_not_let_the_next_shut_out_a_running_ledger`.
