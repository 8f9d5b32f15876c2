# A Turkish locale makes trades fail

**Found by** a model that tested the clients and connectors.

**How it showed.** After step 1, every trade in `link` failed with "the ledger cannot hold this row".

**Cause.** `upper` in the sample `entries.sql` followed the locale, and gave a dotted capital I.

**Fix.** It uses the collation `C`.

**Test.** `clients/postgres/faults.sh`: `a_turkish_locale`.
