# `mend` doubles rows that were moved in the transaction of `watch()`

**Found by** a model that reviewed the fixes to the PostgreSQL recipe.

**How it showed.** One transaction moved rows to a new table, attached it as a partition, and called `watch()`. `mend` right after it exited 0, and signed 10 BTC for an account that had 5.

**Cause.** The trigger recorded that the rows left, and not that they came back. The snapshot of the batch that `watch()` closes usually leaves out its own transaction. So `books()` undid the recorded half, on a table that had both.

**Fix.** Before it closes that batch, `watch()` sets the changes that its transaction has recorded so far to zero. The batch is then the table as `watch()` found it, whether or not its snapshot has the transaction. Nothing else reads those changes, since `follow` does not send the batch and `books()` refuses all before it.

**Not taken.** Deleting the changes would lose the names of deleted accounts, which `mend` needs. An empty stray would refuse books that can be known.

**Cost.** Trades stay locked out while `watch()` rewrites one row for each change that the migration recorded.

**Test.** `a_watch_in_the_migration` in `clients/postgres/faults.sh`.
