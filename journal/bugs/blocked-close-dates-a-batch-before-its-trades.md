# A close that waits for a lock is dated before its trades

**Found by** a model that tested the clients and connectors.

**How it showed.** A close queued behind `VACUUM FULL`, which waited for a dump. `prove --at` then gave a receipt with a trade that was made after the time asked for.

**Cause.** `rootbook.close()` stored the statement's start, and took its snapshot after the wait.

**Fix.** It stores the time of the snapshot. That is the clock's at `read committed`, and the statement's start at the stricter levels.

**Test.** `clients/postgres/faults.sh`: `a_close_that_waits_for_a_lock`.
