# `anchor found --lost` calls a rebuilt etcd sound, though it lacks stored batches

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** The loss of most of etcd, revived with `--force-new-cluster` from a member that lagged; no ledger disk in `c`.

**How it shows** `anchor found --lost` calls a rebuilt etcd that lacks five stored batches "sound", and refuses.

**Cause** Crates/ledger/src/anchor/handle.rs returns the last slot `doubted()`, and crates/admin/src/next_anchor.rs (`reaching`) skips its `LacksBatch` check unless `knows_all`. So the doubt turns off the very check that finds a short anchor.

**Fix** The slot is held against the store and the followers as it was written, before the doubt.

**Test** `a_rebuilt_etcd_that_lacks_stored_batches_can_be_called_lost` in `crates/rootbook/tests/operations/stale_anchors.rs`.
