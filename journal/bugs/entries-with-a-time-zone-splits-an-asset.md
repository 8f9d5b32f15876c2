# An `entries` that used the session's time zone credited another asset

**Found by** a model that tested the fixes to the PostgreSQL recipe and the outside auditors. A model that tested the clients found the cases of `DateStyle` and `bytea_output`.

**How it showed** A future's code held `to_char(expiry, 'MMDD')`. A trade from a session in another zone went to the next day's code. So did `expiry::text`, which also follows `DateStyle`. Intervals, floats and `bytea` have such settings too.

**Cause** The trigger runs with the trader's settings.

**Fix** The trigger, `books` and `accounts` run with the time zone and formats of the session that first installed the recipe. `rootbook.settings` keeps them, so an upgrade from another session changes nothing.

**Failed attempt** Step 1 refused the functions of `timestamptz` that are not immutable. A cast to text is no function call, and passed.

**Test** `clients/postgres/faults.sh`, `sessions_with_other_formats`. It takes over the case of `to_char`, which must now give one name in every session, and need not be refused.

**Cost** Updating 30,000 rows took 0.9 to 1.6 s of CPU time, where it took 0.9 to 1.1 s, in three runs on a busy machine. A running ledger must be upgraded from a session with its traders' settings.
