# One unfit row stopped `follow` for good

**Found by** a model that tested the clients and connectors (`connectors`).

**How it showed:** Interest gave a row over 18 decimals, and no later batch was saved.

**Cause:** The trigger recorded anything, and a closed batch cannot change.

**Fix:** The trigger refuses an account, asset or balance that the ledger cannot hold. `mend` gets past a batch that has one already.

**Test:** `an_unfit_row` in `clients/postgres/faults.sh`.

**Cost:** Such a write now fails in the database.
