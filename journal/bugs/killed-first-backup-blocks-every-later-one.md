# A killed first backup blocked every later one

**Found by** a model that tested the operator's tools (tools).

**How it showed.** Every run called the folder not empty, though `ls` showed nothing.

**Cause.** The hidden draft counted as contents.

**Fix.** That of [killed-genesis-cannot-be-repeated](killed-genesis-cannot-be-repeated.md). The draft now holds one file, so it is moved in one step, and a folder with only that file is a backup that has just begun.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_first_backup_that_was_killed_as_it_began_can_be_repeated`.
