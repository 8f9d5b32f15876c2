# Two stray quotes swallowed rows that left out their last cells

**Found by** a model that tested the fixes to the CSV reader.

**How it showed:** Of three such rows, one was read.

**Cause:** A line between quotes counted as a row only if it had every column, though the reader takes shorter rows.

**Fix:** It needs only our columns.

**Test:** `quotes_in_two_memos_do_not_swallow_the_rows_between` in `crates/books/tests/readings.rs`.

**Cost:** With an unquoted asset, a true memo that ends in a line such as `Flat 2,Block,14,High St` is refused.
