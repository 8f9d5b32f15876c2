# An auditor forgot its headers when their file was unreadable for 15 s

**Found by** a model that tested other fixes, as a lead that it had no time to try.

**How it showed.** Reads of `data/accepted` failed at a start, on a disk that otherwise worked. The auditor joined afresh, and cosigned other headers for batches that it had cosigned. This was shown with a disk in memory.

**Cause.** Both copies of each header were in that one file, and after 15 s what could not be read counted as lost.

**Fix.** `data/accepted.spare` holds the recent headers once more, and is synced before a batch is cosigned. It stands in for any entry of which both copies are unreadable or damaged. If it cannot, an unreadable entry is waited for.

**Test.** `crates/follower/tests/auditor/damage.rs`, `accepted_headers_that_stay_unreadable_hide_no_fork`.

**Cost.** 64 KiB, and a second sync for each group of accepted batches on every auditor and proof server. That was not timed. A follower whose two files both stay unreadable needs an empty `data/`.

**Not chosen.** Waiting with no spare is as safe, but brings back [the stop for good](unreadable-header-file-stops-a-follower.md).
