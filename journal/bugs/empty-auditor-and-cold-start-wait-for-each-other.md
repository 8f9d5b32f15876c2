# An empty auditor sent no report until it knew where to join

**Status:** fixed

**Found by** a model that ran the simulator. [An earlier fix](emptied-auditor-leaves-batches-without-receipts.md) caused it, and no release had it.

**How it showed** After a cold start, the ledger waited for ever with "no answer from" that auditor.

**Cause** It asked for the ledger's head before its follower had started, and reports wait for the follower. The ledger gives no head until it has heard its witnesses.

**Fix** The follower starts at once, and awaits that batch only when it is about to join.

**Test** The tests of late auditors in `crates/follower/tests/auditor/skipping.rs` expect a report while it waits.

**Cost** None.
