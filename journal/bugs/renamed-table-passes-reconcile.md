# After `balances` was swapped for a new table, no trade reached the ledger

**Found by** a model that tested the clients and connectors.

**How it showed:** Roots went on for empty batches, and the daily `reconcile` agreed.

**Cause:** The triggers and `rootbook.books` stay with a table when another takes its name.

**Fix:** `close()` fails once the table has another name than `watch()` recorded, and `watch()` refuses until the recipe is installed on the new table. Then `follow` stops until `mend` has run.

**Test:** `a_swapped_table` in `clients/postgres/faults.sh`.

**Cost:** A plain rename also stops roots, since nothing shows whether trades go to that table still.
