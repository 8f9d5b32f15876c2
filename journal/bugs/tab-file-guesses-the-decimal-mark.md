# The decimal mark of a tab-separated file was guessed

**Found by** a model that reproduced known faults of the core (`known-core`).

**How it showed:** A German spreadsheet's `1.250` was saved as 1.25.

**Cause:** Tabs and bars were assumed to mean decimal points.

**Fix:** They are read as semicolons are: an amount with one reading decides, or else a doubtful one is refused.

**Test:** `only_commas_between_cells_settle_the_decimal_mark` in `crates/books/tests/readings.rs`.

**Cost:** Such a file needs `--decimal-mark` if its only fractions look like `1.250`.
