# A row that was sorted above the header was dropped as a title

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** `root` left out a row with a two-line note, or with a faulty amount or asset.

**Cause:** The title was read a line at a time, and only a line with a sound asset and amount counted as a row.

**Fix:** It is read as CSV. With no empty row between it and the header, a line also counts if it has an account, something under the amount, and either a number there or an asset's code.

**Test:** `a_row_that_was_sorted_above_the_header_is_no_title` in `crates/books/tests/readings.rs`.

**Cost:** A title such as `Books,,2027` needs an empty row below it. A row with no amount still passes for a title, since `Currency,USD,` is one.
