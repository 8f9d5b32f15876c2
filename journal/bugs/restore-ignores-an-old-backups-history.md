# `restore` ignores the history in an earlier release's backup

**Status:** open

**Found by** a model that tested the operator's tools.

**How it shows** After `anchor found --lost`, it exits 0 with no warning, and says `from a backup of batch 600` of one that ends at 10. Batch 7 is then no longer kept.

**Cause** `crates/admin/src/backup/chain.rs` takes history from such a backup only if the store has none.

**Test** `testing/known/operator/restore-ignores-an-old-backups-history.py`, expected to fail.
