# The spool submitter's log named an account

**Found by** a model that tested secrecy (`secrecy`).

**How it showed:** A row with its cells out of place put `"jane.doe@example.com" is not an asset` in the log and in `STOPPED`.

**Cause:** Messages quoted a faulty asset or amount.

**Fix:** They name the line and the column. Only a value that reads as an amount is still shown.

**Test:** `no_message_repeats_an_account_that_is_in_the_wrong_column` in `crates/books/tests/readings.rs`.
