# A failed dump founded the ledger

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** The server ended step 3's `\copy` between rows, and `init` took 4,289 entries of 400,000.

**Cause:** The step's commands did not depend on each other.

**Fix:** A failed dump removes its file, so `init` fails.

**Test:** `a_failed_dump` in `clients/postgres/faults.sh`.
