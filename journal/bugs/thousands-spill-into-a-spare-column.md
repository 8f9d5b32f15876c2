# Thousands spilt into a spare column

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** Under `account,asset,change,note`, among rows with no note, `lee,USDT,1,000` was saved as 1.

**Cause:** A spill was noticed only past the last named column.

**Fix:** A file is refused if some row leaves out its last cells, and some row's amount and next cell also read as one number. The two may be anywhere in the file.

**Test:** `an_amount_does_not_spill_into_a_column_that_other_rows_leave_out` in `crates/books/tests/readings.rs`.

**Cost:** Where every row has all its cells, `1,000` is still an amount and a note, as CSV has it. Refusing that would refuse every file with an id after its amounts.
