# A full disk kept an auditor from halting

**Found by** a model that tested the core.

**How it showed.** On a wrong batch it said `ready`, "waiting for its disk", and posted no evidence.

**Cause.** It waited for ever to write `data/unjudged` before it judged the mismatch.

**Fix.** It judges after two seconds at most. A repair still waits for the mark.

**Test.** `crates/follower/tests/auditor/forgeries.rs`: `a_full_disk_does_not_keep_an_auditor_from_halting`.
