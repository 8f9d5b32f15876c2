# The warnings of `backup`, `restore` and `anchor found` were never shown

A backup said nothing of a shorter retention, `backup --follow` nothing of a failed pass, and `restore` nothing of batches that it could not take back.

**Cause.** The code logs these, and those commands had started no log.

**Fix.** They now print the history's warnings on standard error.

**Test.** `a_backup_undoes_an_unpin_and_a_mistaken_retention_though_the_store_is_lost` in `crates/rootbook/tests/commands/holds.rs`.
