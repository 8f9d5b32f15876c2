# A passing disk fault erased a follower's older headers

**Found by** a model that tested the fixes to followers. No release has it.

**How it showed** Reads and writes of `accepted` failed for two seconds. The auditor went on without the milestones by which it compares older heads.

**Cause** A failed write has the file replaced, and the new one left out whatever could not be read at that instant.

**Fix** The rewrite waits for the file again, unless the start gave it up as damaged.

**Test** `crates/follower/tests/auditor/comparing.rs`, `milestones_outlast_a_fault_that_fails_a_write_and_then_reads`.
