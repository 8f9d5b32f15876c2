# Our own CSV lists, read back, named other accounts

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** `link --accounts` on the output of `reconcile` made links for `'123456789012`.

**Cause:** The apostrophe that keeps a spreadsheet from changing a cell was read as part of the account.

**Fix:** In a list with a column `difference`, `proof_key` or `link`, such an account is refused, and the message asks for JSON Lines. Removing the apostrophe would be a guess, since a spreadsheet may have removed one already.

**Test:** `an_account_that_we_marked_as_text_is_not_read_back_as_another` in `crates/books/tests/readings.rs`.
