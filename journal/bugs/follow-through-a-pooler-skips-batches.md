# `follow` skipped batches through a pooler

**Found by** a model that tested the clients and connectors (`connectors`).

**How it showed:** Behind PgBouncer in transaction mode, a restarted `follow` skipped up to six batches.

**Cause:** Its place was a session setting, and another pooled session had a dead one's.

**Fix:** `psql` keeps the place, and gives it with each call. The place includes the batch's time, since a pooler may also swap the server.

**Test:** `a_swapped_server_behind_a_pooler` in `clients/postgres/faults.sh`.
