# An unquoted `1,5E-8` was read as 1

**Found by** a model that tested the fixes to the CSV reader.

**How it showed:** In a file whose rows leave out their last cell, `5E-8` was taken for that cell.

**Cause:** The check for a spilt amount allowed only digits and points after the comma.

**Fix:** It asks the reader of numbers.

**Test:** `an_amount_does_not_spill_into_a_column_that_other_rows_leave_out` in `crates/books/tests/readings.rs`.
