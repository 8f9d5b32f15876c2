# When the primary's machine died, `follow` and the closing of batches hung

**Found by** a model that tested the clients and connectors.

**How it showed:** Trades went on at the promoted standby, but no root came for 15 minutes, and neither service exited.

**Cause:** A dead machine closes no connection, and `psql` waited as long as the kernel allows.

**Fix:** Both connect with keepalives and a `tcp_user_timeout` of 10 s, so they exit and are restarted.

**Test:** `a_server_that_falls_silent` in `clients/postgres/faults.sh`.
