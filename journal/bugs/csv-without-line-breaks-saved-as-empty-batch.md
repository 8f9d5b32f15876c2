# A CSV that lost its line breaks was saved as an empty batch

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** `curl -H 'Content-Type: text/csv' -d @batch.csv` got 200, and no row was saved.

**Cause:** With a spare last column, the whole file passed for one header.

**Fix:** A header with no rows and three or more spare names after ours is refused if it has no line break, or if a name is a number.

**Test:** `a_file_that_lost_its_line_breaks_is_no_empty_batch` in `crates/books/tests/readings.rs`.
