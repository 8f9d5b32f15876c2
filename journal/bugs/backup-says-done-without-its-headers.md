# A backup said done without its headers

**Found by** a model that tested power cuts and disk faults (power).

**How it showed.** On a disk that filled last of all, `backup` exited 0, and `restore` refused the copy.

**Cause.** Headers that were still queued passed the check, and the writer dropped them as it stopped.

**Fix.** `Archive::settle` awaits them. Each run then reopens the copy, and ends with the check that `restore` makes.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_backup_is_not_done_until_its_headers_are_on_disk`.

**Cost.** Each run reads the copy and rebuilds its tree a second time.
