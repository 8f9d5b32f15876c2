# A copy of the database without `rootbook.settings` turned off the recipe's checks

**Found by** the model that fixed the PostgreSQL recipe, by reading.

**How it showed:** With that table empty, as after logical replication of only `balances`, nothing would limit a transaction or notice a changed partition.

**Cause:** Both checks gave null, which passed.

**Fix:** `close()` fails unless the tables are known to be watched, and `watch()` adds the row.

**Test:** `a_copy_without_the_settings` in `clients/postgres/faults.sh`.
