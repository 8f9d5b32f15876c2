# A restart ended the alert on a damaged store

**Found by** a model that took a ledger live by the manual.

**How it showed** The node that had found the damage was restarted, and `store_faults` went to 0 until a pass came round again.

**Cause** The faulty chapters were only in memory. Reading the rest of a chapter from the bookmark also counted as reading all of it.

**Fix** They are kept in `data/scrub-faults`, and only a whole reading clears one.

**Left** A node whose disk is replaced forgets them. No real Prometheus was run.

**Test** `what_cannot_be_mended_is_still_counted_after_a_restart` in `crates/store/tests/history/scrubbing.rs`.
