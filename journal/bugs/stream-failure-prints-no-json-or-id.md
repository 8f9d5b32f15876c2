# `stream` failed with no JSON, or without naming the batch

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** Input that ended inside a batch printed no JSON, and a rejection in text had no id.

**Cause:** Those ends only made a note, or used the words of `submit`.

**Fix:** They print `{"error": ...}`, and standard error names the id at which it stopped.

**Test:** `bad_input_ends_it_with_the_line_and_saves_only_what_came_before` and `nothing_is_saved_after_a_rejection` in `crates/rootbook/tests/commands/stream.rs`.
