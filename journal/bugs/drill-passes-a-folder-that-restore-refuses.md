# A drill passes a cluster folder that `restore` refuses

**Status:** open

**Found by** a model that tested the operator's tools.

**How it shows** The copy is from before `auditor revoke`. The drill exits 0 with no warning, and `restore` then calls it an old copy.

**Cause** `crates/admin/src/backup/drill.rs` never reads the store's rosters.

**Test** `testing/known/operator/drill-passes-a-folder-that-restore-refuses.py`, expected to fail.
