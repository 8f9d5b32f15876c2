# `check` passed an auditor's emptied small files

**Found by** a model that tested damaged folders.

**How it showed** With `sums.1`, `blinders` or `owner` emptied, `check` found no damage.

**Cause** A node makes each of them again, so nothing offline read them.

**Fix** `check` reads all three. A file of sums that a crash has torn still passes while the other has the newest batch. Of `blinders` it checks only the length, since that has no checksum of its own.

**Test** `crates/rootbook/tests/operations/lost_files.rs`, `check_names_an_auditors_small_files_once_they_are_emptied`.
