# A title with a cell `Account` was taken for the header

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** `key --accounts` issued keys for `As of` and `BTC`, and `reconcile` could not list its differences.

**Cause:** For a list of accounts, the first line with that cell was the header.

**Fix:** The line with the most of our columns is. An equal one below an empty row is refused.

**Test:** `a_list_of_accounts_has_the_header_that_a_dump_would` in `crates/books/tests/readings.rs`.
