# An empty auditor that asks a lagging relay skips the batches that it owes

**Status:** open

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** An empty auditor that asks a lagging relay skips the batches that it owes, which get no receipt.

**Cause,** by reading: `find_owed` in `crates/follower/src/auditor/joining.rs` takes the head from one relay and the gaps from another, and `uncosigned_from` counts only a gap that ends at that head.

**Test** `testing/known/operator/lagging-relay-makes-an-empty-auditor-skip.py`, expected to fail.
