# A batch submitted by hand made `follow` skip one

**Found by** a model that tested the clients and connectors (`connectors`).

**How it showed:** The database's batch with the same id was never sent.

**Cause:** `follow` took the ledger's id N for the database's batch N.

**Fix:** `follow` goes on from the ledger's newest id only if that header has the time at which the database closed that batch. Otherwise it reconciles the two, and stops unless they agree. `mend` gives a way on.

**Test:** `another_batch_with_the_saved_id` in `clients/postgres/faults.sh`.
