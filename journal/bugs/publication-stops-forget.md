# With a publication of all tables, the recipe's daily step always failed

**Found by** a model that tested the clients and connectors, which confirmed the lead in `forget-fails-under-a-publication.md`.

**How it showed:** `forget` failed with "does not have a replica identity", so `rootbook.changes` only grew.

**Cause:** That table had neither a key nor a replica identity.

**Fix:** The same as for that lead: it has `replica identity full`.

**Test:** `forgetting_under_other_settings` in `clients/postgres/faults.sh`.
