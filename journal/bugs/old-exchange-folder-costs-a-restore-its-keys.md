# An old `exchange/` cost an unfinished `restore` its keys

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** `restore` was killed once the followers had the new roster. The operator copied in all of the submitting machine's `exchange/`,
for its `seen`. Every later run said that the relay does not know this exchange's key.

**Cause.** Since the fix to `stale-restore-keys-shut-out-a-running-ledger`, a run deleted the keys in `.restoring/` unless `exchange/` used them.
They were the only ones that the followers knew.

**Fix.** The keys are kept while the folder has a later roster than `exchange/`, which the refusal names, and used if the roster lists them.

**Test.** `crates/rootbook/tests/operations/unfinished.rs`, `an_old_exchange_folder_put_over_a_killed_restores_does_not_cost_it_its_keys`.
