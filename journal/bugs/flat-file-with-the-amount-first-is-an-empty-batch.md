# A file on one line, with the amount as its first column, was an empty batch

**Found by** a model that tested the fixes to the CSV reader.

**How it showed:** `echo $(cat batch.csv)` gave `change,account,asset,note 5,kim,BTC,trade`, which was read as a header with no rows.

**Cause:** The fix for `csv-without-line-breaks-saved-as-empty-batch.md` looks for a number among the names, but this amount is joined to the cell before it.

**Fix:** Where the amount is the first column, a name that ends in a digit counts as one.

**Test:** `a_file_that_lost_its_line_breaks_is_no_empty_batch` in `crates/books/tests/readings.rs`.

**Cost:** An empty batch with the amount first and three spare columns, one of them such as `address1`, is refused.
