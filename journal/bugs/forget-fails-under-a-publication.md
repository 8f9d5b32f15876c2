# `forget` failed under a publication of all tables

**Found by** a model that tested the clients and connectors, as a lead.

**How it showed:** PostgreSQL refused to delete from `rootbook.changes`. The lead also had it fail under `serializable`.

**Cause:** The table had no replica identity. At that level, its delete can seem to conflict with trades.

**Fix:** The table has one, and `forget` runs as `read committed` where the default is `serializable`.

**Test:** `forgetting_under_other_settings` in `clients/postgres/faults.sh`. It does not provoke a conflict.
