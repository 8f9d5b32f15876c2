# `mend` with a list forgot the database's accounts

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** It failed both with an older dump and without, though the dump and the table together named every account.

**Cause:** The list took the place of the database's accounts.

**Fix:** It names the differences from both.

**Test:** `mending_with_a_list` in `clients/postgres/faults.sh`.

**Cost:** With a list, it reconciles twice.
