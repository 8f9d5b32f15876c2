# A table that had left `balances` kept the recipe's triggers

**Found by** a model that tested the fixes to the PostgreSQL recipe.

**How it showed:** A detached partition refused `TRUNCATE`, and a table that no longer inherited from `balances` refused every write.

**Cause:** `watch()` gave triggers to each table of the books, and took none back. The fix for `truncated-partition-never-reaches-the-ledger.md` brought this in.

**Fix:** `watch()` disables them on every other table.

**Test:** `a_table_that_has_left` in `clients/postgres/faults.sh`.
