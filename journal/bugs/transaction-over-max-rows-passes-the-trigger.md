# A transaction a little over `max_rows` passed the recipe's trigger

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** 1,001 entries committed under a limit of 1,000, and `follow` stopped.

**Cause:** To bound its work, the trigger let a tenth of the limit go by between two counts.

**Fix:** A transaction that comes that close is counted once more as it commits.

**Test:** `a_transaction_just_over_the_limit` in `clients/postgres/faults.sh`.

**Cost:** Under `set constraints all immediate`, such a transaction is counted at every further row.
