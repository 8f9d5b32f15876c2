# Unfounded evidence took a ledger node's reserve, and batches stopped

**Found by** a model that tested secrecy and rights.

**How it showed.** Two auditors posted 255 MiB each to a node with 747 MiB free, and the next batch was rejected.

**Cause.** Only each member's own limit was checked.

**Fix.** Past its first MiB, a member's evidence is refused with 503 unless it leaves the archive's `leave_free_bytes` free.

**Test.** `crates/feed/tests/feed/relaying.rs`: `evidence_leaves_the_disks_reserve_alone_and_no_draft_behind`.

**Cost.** On a tight disk, large evidence stays with its auditor until there is room. Each member's first MiB can still come out of the reserve.
