# A column named `Name, first` made the reader trim accounts

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** ` kim` was read as `kim`.

**Cause:** A comma and a space anywhere in the header, even in quotes, meant that every separator has a space.

**Fix:** Every separator outside quotes must have one.

**Test:** `an_account_is_trimmed_only_where_every_separator_has_a_space` in `crates/books/tests/readings.rs`.
