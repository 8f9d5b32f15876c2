# `--at` answered while earlier batches were still in a spool

**Found by** a model that reproduced the known issues.

**How it showed** `totals --at` gave id 1 and exit 0, and later id 3 for the same time.

**Cause** With no later header, the command took the newest batch and only printed a note.

**Fix** It exits 2 until a batch has closed at or after that time, and names the newest batch.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `a_time_is_answered_only_once_a_later_batch_settles_it`.

**Cost** On an idle ledger `--at` has no answer for a time after the last batch. An empty batch settles it.
