# An `entries` that used the session's time zone credited another asset

**Found by** a model that tested the fixes to the PostgreSQL recipe and the outside auditors.

**How it showed** A future's code held `to_char(expiry, 'MMDD')`. A trade from a session in another zone went to the next day's code.

**Cause** The trigger runs with the trader's settings.

**Fix** If `entries` reads a `timestamptz` column, step 1 refuses the functions of that type that are not immutable. `at time zone` passes.

**Test** `clients/postgres/faults.sh`, `entries_with_a_changing_value`.

**Cost** A plain cast of that column to text is no function call, and still passes. To fix the zone in the trigger instead would change the codes of a ledger that is running.
