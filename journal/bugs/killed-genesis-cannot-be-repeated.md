# A killed `genesis` could not be repeated

**Found by** a model that tested earlier testers' leads (leads).

**How it showed.** The rerun called the volume not empty, though `ls` showed nothing. `init` and a first `backup` were alike.

**Cause.** The hidden draft counted as contents.

**Fix.** A draft counts as nothing. A run locks the folder, and removes the drafts of killed runs. The removal of `genesis.json` is now synced too.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_genesis_that_was_killed_can_be_repeated`.
