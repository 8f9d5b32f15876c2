# An empty batch was refused if a column's name ended in a digit

**Found by** a model that tested the later fixes.

**How it showed** The lone header `change,account,asset,memo,tx_sha256,created_at` was refused as a file that had lost its line breaks. `dcf91ee` read it.

**Cause** With the amount first, an earlier fix took any name that ends in a digit for a name joined to a row's amount.

**Fix** Such a name counts only if a whole row fits after it, or its last word is a number.

**Test** `a_file_that_lost_its_line_breaks_is_no_empty_batch` in `crates/books/tests/readings.rs`.

**Cost** A lone header with its amount first and an early name such as `address1` is still refused if as many columns follow as precede it.
