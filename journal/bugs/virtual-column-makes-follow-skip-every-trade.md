# With a virtual column, the PostgreSQL recipe sent no trade

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** On PostgreSQL 18, with a generated `amount`, empty batches were signed while balances changed.

**Cause:** A trigger's rows hold null for a virtual column.

**Fix:** Step 1 and `watch()` refuse an `entries` that reads one. A use of the whole row counts as reading every column.

**Test:** `a_virtual_column` in `clients/postgres/faults.sh`. It marks the column in the catalog, so that it runs on PostgreSQL 15.

**Cost:** `entries.sql` must spell out the column's expression. If it uses the whole row, any new column calls for step 1 again.
