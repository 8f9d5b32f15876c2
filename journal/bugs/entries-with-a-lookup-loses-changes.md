# The PostgreSQL recipe lost changes when `entries` read another table

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** A user's deletion cascaded to the balances, and the ledger kept them.

**Cause:** The trigger looked the name up when the user was gone. Nor would any trigger have seen a renamed user.

**Fix:** Step 1 and `watch()` refuse an `entries` that reads a table, itself or through a function. A function whose body PostgreSQL does not parse in advance is refused too, unless it is an extension's.

**Test:** `entries_with_a_lookup` in `clients/postgres/faults.sh`.

**Cost:** The account and asset must follow from the row. Built-in functions are not checked, so `now()` passes.
