# `mend` failed on a table with other names

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** It failed if the table was not called `balances`, or had a column `account`.

**Cause:** The script had a query of its own on the table.

**Fix:** It calls `rootbook.accounts()`.

**Test:** `mending_under_other_names` in `clients/postgres/faults.sh`.
