# An auditor whose `accepted` was zeroed, emptied or lost ignored its spare

**Found by** a model that reviewed [the earlier fix](unreadable-accepted-file-lets-a-fork-in.md).

**How it showed.** The auditor joined afresh, and accepted another root for a batch that it had cosigned, though `accepted.spare` was whole.

**Cause.** The spare was read only for slots that looked damaged. A zeroed slot looks unused, and an empty file looks like a new node's.

**Fix.** The spare is read at every start, and gives any entry that is newer than both copies in `accepted`.

**Test.** `crates/follower/tests/auditor/damage.rs`, `accepted_headers_that_are_zeroed_emptied_or_lost_hide_no_fork`.

**Cost.** One read of 64 KiB at a start. A follower with no entry in `accepted` waits while any of its spare is unreadable.
