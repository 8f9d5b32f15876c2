# A drill ignores the backup's roster

**Status:** open

**Found by** a model that tested [the fix for the store's rosters](drill-passes-a-folder-that-restore-refuses.md).

**How it shows** The copy of the cluster folder is from before `auditor revoke`, the backup from after it, and the store is lost. The drill passes, and `restore` calls that copy old. The script depends on timing: it failed in six of ten runs.

**Cause** `require_fit_folder` in `crates/admin/src/backup/restore/stored_rosters.rs` reads only the store. A restore also takes the backup's newest roster.

**Test** `testing/known/operator/drill-ignores-the-backups-roster.py`, expected to fail.
