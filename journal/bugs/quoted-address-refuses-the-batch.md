# A quoted memo or account with lines like rows refused the whole file

**Found by** a model that tested the fixes to the CSV reader.

**How it showed:** An address with the line `Flat 2,Block,14,High St` was refused, even with every cell quoted, which the message gave as the remedy. Such an account also failed the PostgreSQL recipe's dump.

**Cause:** The fix for `quotes-in-unquoted-export-swallow-rows.md` never asked whether the export quotes.

**Fix:** A row whose asset is quoted is from an export that does, and is read.

**Test:** `any_text_may_be_in_a_cell_of_an_export_that_quotes_its_assets` in `crates/books/tests/readings.rs`.

**Cost:** With an unquoted asset the row still has two readings, and is refused.
