# An `entries` that used `now()` lost changes

**Found by** a model that tested the fixes to the PostgreSQL recipe and the outside auditors, on the fixer's lead.

**How it showed** A row counted until its expiry, and was then deleted. The ledger kept its balance, and `follow` went on.

**Cause** The trigger works out a row's old entries anew, and step 1 checked only the user's own functions.

**Fix** Step 1 reads the calls in the parsed bodies. It refuses a volatile function, a stable one with no arguments, `current_setting`, and words such as `current_date`.

**Test** `clients/postgres/faults.sh`, `entries_with_a_changing_value`.

**Cost** Other stable functions pass, since `concat` and `||` are among them. So does a cast to text, which for a date follows the session's `DateStyle`.
