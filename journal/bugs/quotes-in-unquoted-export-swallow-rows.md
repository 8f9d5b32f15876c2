# Quotes in two memos swallowed the rows between them

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** In an export that quotes nothing, one memo began with `"` and a later one ended with it. Three rows of five were dropped.

**Cause:** The bytes are also valid quoted CSV, and spare cells were never looked at.

**Fix:** A row that spans lines is refused if two of those would be whole rows by themselves.

**Test:** `quotes_in_two_memos_do_not_swallow_the_rows_between` in `crates/books/tests/readings.rs`.

**Cost:** A properly quoted memo that holds such a line is refused too.
