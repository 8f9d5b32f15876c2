# Installing the recipe paused trading

**Found by** a model that tested the clients and connectors (`connectors`).

**How it showed:** With one transaction open for 10 s, an unrelated trade took 9.1 s.

**Cause:** `create trigger` waited for its lock without limit, and every writer queued behind it.

**Fix:** The install asks for the lock for 0.1 to 0.9 s at a time, and lets trades pass between tries.

**Test:** `an_open_transaction_at_install` in `clients/postgres/faults.sh`.
