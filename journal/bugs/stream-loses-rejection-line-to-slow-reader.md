# `stream` exited without naming the batch when its reader was behind

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** The rejection and hundreds of `saved` lines never came.

**Cause:** Only a clean end waited for the reader.

**Fix:** Every end but a signal waits. The input is closed first, so that a writer who is not reading gets an error.

**Test:** `a_stream_keeps_every_line_for_a_reader_that_is_behind` in `crates/rootbook/tests/commands/unread_output.rs`.

**Cost:** A parent that waits for its exit must read its output meanwhile.
