# An emptied relay never got a halted auditor's evidence

**Found by** a model that tested the core.

**How it showed.** The relay heard that the auditor had halted, and `/v1/evidence` stayed empty.

**Cause.** Evidence was posted once for each process.

**Fix.** It is posted again when a feed server is back, and every `repost_ms`, or less often if a post is slow.

**Test.** `crates/follower/tests/auditor/forgeries.rs`: `evidence_is_posted_again_to_a_feed_server_that_lost_it`.
