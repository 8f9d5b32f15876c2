# `follow` took a dumped database

**Found by** a model that tested the clients and connectors (`connectors`).

**How it showed:** Once the copy had closed batches up to the ledger's id, `follow` went on from there, without their trades.

**Cause:** Only the row of the saved id was checked for being a copy, and `close()` added rows of its own behind copied ones.

**Fix:** No batch is sent or dumped while the oldest is a copy. `follow` also checks that the saved batch is this database's.

**Test:** `a_copy_with_batches_of_its_own` and `another_batch_with_the_saved_id` in `clients/postgres/faults.sh`.
