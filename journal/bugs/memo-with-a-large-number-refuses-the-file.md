# A memo of two lines with a large number refused the file

**Found by** a model that tested the fixes to the spool and the CSV reader.

**How it showed:** A spreadsheet's export was refused if a quoted memo had a second line such as `total $1,250,000.00`. dcf91ee read it.

**Cause:** The fix for `quotes-swallow-rows-that-omit-cells` took any line for a row if it reached the amount's column. Here `250` passed for an asset.

**Fix:** Short lines count only if the quoted text ends in a line that is a row, with no quote in its asset or amount, as it does after a stray quote.

**Test:** `a_memo_of_two_lines_may_have_a_large_number_or_an_address` in `crates/books/tests/readings.rs`.
