# A failover made `follow` skip trades

**Found by** a model that tested the clients and connectors (`connectors`).

**How it showed:** A close that the standby lacked became visible when the primary restarted, and was saved. The promoted standby closed another batch with that id, which was never sent.

**Cause:** `follow` took the ledger's id N for the database's batch N.

**Fix:** `follow` goes on from the ledger's newest id only if that header has the time at which the database closed that batch. Otherwise it reconciles the two, and stops unless they agree. `mend` gives a way on.

**Test:** `another_batch_with_the_saved_id` in `clients/postgres/faults.sh`.

**Cost:** A start takes as long as a reconciliation where the ledger moved a header's time.

**Not chosen:** Sending the saved batch again. Two empty batches match, whatever came before them.
