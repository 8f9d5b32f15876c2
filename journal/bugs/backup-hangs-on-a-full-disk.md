# A backup hung on a full disk

**Found by** a model that tested the operator's tools (operator).

**How it showed.** `backup --timeout 3` never ended, and printed nothing.

**Cause.** The archive's writer retries for ever, as a node needs.

**Fix.** `backup` and `restore` stop the writer after 3 s of failures, and give its error.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_backup_whose_disk_takes_no_more_fails_and_stays_whole`.
