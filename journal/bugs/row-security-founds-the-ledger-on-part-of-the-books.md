# Under forced row security, the ledger was founded without the hidden rows

**Found by** a model that tested the clients and connectors.

**How it showed:** Every step passed, and a user with a balance got a receipt for none.

**Cause:** `rootbook.books` read only the rows that its caller's policies showed.

**Fix:** It runs with `row_security = off`, so that it fails if a policy applies, as `pg_dump` does.

**Test:** `hidden_rows` in `clients/postgres/faults.sh`.

**Cost:** Such a table needs a role with `bypassrls`, even if a policy shows it every row.
