# `watch()` waits out a dump, and stalls trades

**Found by** a model that tested the clients and connectors.

**How it showed.** During `pg_dump`, `watch()` did not return, so no batch closed, and trades stopped a third of the time.

**Cause.** It asked for `access exclusive` on the recipe's tables while it held `balances`.

**Fix.** `watch()` takes `exclusive`, which readers do not block. An upgrade still waits for the dump, but at `rootbook.batches`, which no trade uses. Closes are up to 0.9 s late meanwhile.

**Test.** `clients/postgres/faults.sh`: `watching_during_a_dump`.
