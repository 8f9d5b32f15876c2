# `prove --batch` did not read the archive

**Found by** a model that tested the history.

**How it showed** An unpinned batch outside the latest 100 was "too old", though `--id` gave its receipt.

**Cause** Only `--id` and `--at` fell back on the archive.

**Fix** So does `--batch`, when the proof servers call it too old and neither `--from` nor `--url` names one.

**Test** `crates/rootbook/tests/commands/past.rs`, `one_account_is_proved_at_an_old_id_or_time_with_no_pin`.
