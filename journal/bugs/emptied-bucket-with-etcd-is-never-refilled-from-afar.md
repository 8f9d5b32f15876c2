# With the anchor in etcd, the steps for an emptied bucket go in a circle

**Status:** open

**Found by** a model that tested the core.

**How it shows** `anchor found --lost` says that the anchor is not lost, and `upgrade --node --ahead` that this is not the ledger's store. Its advice changes neither answer.

**Cause** `crates/admin/src/next_anchor.rs` claims the place only if it is gone. An emptied bucket counts as harmed, so it gets no `ledger-id`.

**Test** `testing/known/operator/emptied-bucket-with-etcd-is-never-refilled-from-afar.py`, expected to fail.
