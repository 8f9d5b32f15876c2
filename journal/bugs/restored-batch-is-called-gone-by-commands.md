# Commands call a batch gone that a restore has brought back

**Status:** open

**Found by** a model that tested the operator's tools.

**How it shows** `restore BACKUP` undoes a mistaken retention, with the relay left running. Every node is `ready`, and `retention` says that the history starts at 0. For about 4 s more, `totals` and `rebuild` say that batch 20 is no longer kept.

**Cause** By reading, `crates/history/src/past.rs` judges by the last edition that the relay knew, from `crates/feed/src/served_store/routes.rs`.

**Test** `testing/known/operator/restored-batch-is-called-gone-by-commands.py`, expected to fail.
