# `--at` dropped parts of a millisecond

**Found by** a model that tested the history.

**How it showed** `--at 23:59:59.999999Z` missed a batch that closed at `23:59:59.999`.

**Cause** The time was rounded down, and then compared with a strict `<`.

**Fix** It is rounded up.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `parts_of_a_millisecond_count`.
