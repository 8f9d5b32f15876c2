# `stream` lost lines on an output that does not block

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** About 300 of 800 `saved` lines never came.

**Cause:** `WouldBlock` counted as a lost line.

**Fix:** The write is tried again from where it stopped.

**Test:** `a_stream_keeps_every_line_for_a_reader_that_is_behind` in `crates/rootbook/tests/commands/unread_output.rs`.
