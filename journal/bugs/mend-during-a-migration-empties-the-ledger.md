# `mend` during a migration empties the ledger

**Found by** a model that tested the clients and connectors.

**How it showed.** `mend` began while `ALTER TABLE` was rewriting `balances`. It set every balance to zero and exited 0, and auditors cosigned. The dump of step 3 could be empty too.

**Cause.** `rootbook.books()` takes its snapshot and then waits for its lock. To that snapshot, a rewritten table has no rows.

**Fix.** `books()` and `accounts()` fail if a table's file is not the one that their snapshot names. Locking first would not help at `repeatable read`.
A dump that waited for `VACUUM FULL` is refused too, though it would have been right, and has to be run again.

**Test.** `clients/postgres/faults.sh`: `mending_during_a_migration`.
