# `pg_repack` stops `follow` and `mend` for good

**Found by** a model that tested the clients and connectors.

**How it showed.** After `pg_repack` of the database, both said that batch 0 was closed in another database.

**Cause.** A copy is told by its rows' `xmin`, and `pg_repack` copies the rows of every table with a key.

**Fix.** `rootbook.batches` has a unique index and no key, so `pg_repack` skips it.
Telling a copy by the catalog was rejected: a subscriber that began as a physical clone has the same catalog and other transaction numbers.

**A bug in the first fix.** A model that reviewed it found that `forget` then stopped a logical replica, which finds a row with no key by comparing every column, and cannot compare a `pg_snapshot`.
The column is now text. Changing its type at an upgrade can make step 2 exit once.

**Test.** `clients/postgres/faults.sh`: `a_logical_replica`, `upgrading_the_batches` and `a_repacked_database`, which checks the condition by which `pg_repack` chooses. The tester's script ran the real program.
