# A truncated or dropped partition never reached the ledger

**Found by** a model that tested from the simulator's seeds (`seeds`).

**How it showed:** The ledger went on signing balances that the database no longer had. `DETACH` and `ATTACH` passed too.

**Cause:** Partitions do not inherit statement triggers, and the other three statements fire none.

**Fix:** Every partition refuses `TRUNCATE`. `close()` fails once the partitions or their triggers are not those that `watch()` recorded. After a new `watch()`, `follow` stops until `mend` has run.

**Test:** `a_changed_partition` in `clients/postgres/faults.sh`.

**Cost:** Adding even an empty partition stops roots until those two are run.
