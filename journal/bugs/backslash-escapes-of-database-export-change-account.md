# A database's escapes changed an account

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** `COPY` writes `CORP\kim` with two backslashes, and the balance went to that account.

**Cause:** Of that format's escapes, the reader knew only `\N`.

**Fix:** With tabs or bars between cells, an unquoted account is refused if it has a backslash that `COPY` or `mysql -B` could have written.

**Test:** `a_databases_escapes_are_no_part_of_an_account` in `crates/books/tests/readings.rs`.
