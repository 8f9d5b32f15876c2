# A long disk outage at a start made an auditor follow a fork

**Found by** a model that tested the fixes to followers. No release has it.

**How it showed** An auditor's whole disk failed for its first 20 s. It then joined afresh, and accepted other headers for batches that it had cosigned.

**Cause** After 15 s, all that could not be read of `accepted` counted as damaged, even while nothing else worked either.

**Fix** It gives the file up only straight after it has written and read another.

**Test** `crates/follower/tests/auditor/damage.rs`, `a_long_outage_of_the_whole_disk_at_a_start_hides_no_fork`.

**Cost** A bad sector on a full disk is waited for until there is room. A fault of that one file was [fixed later](unreadable-accepted-file-lets-a-fork-in.md).
