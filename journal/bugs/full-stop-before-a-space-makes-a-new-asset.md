# `BTC.` with a space after it was still a new asset

**Found by** a model that tested the fixes to the CSV reader.

**How it showed:** The row `kim,BTC. ,1` was read, though `kim,BTC.,1` was refused.

**Cause:** The check came before the asset was trimmed.

**Fix:** It skips the spaces.

**Test:** `a_full_stop_does_not_make_a_new_asset` in `crates/books/tests/readings.rs`.
