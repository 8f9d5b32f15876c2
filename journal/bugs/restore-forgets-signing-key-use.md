# A restore forgets a confirmed `signing-key use`

**Status:** open

**Found by** a model that tested the operator's tools.

**How it shows** Every ledger disk is lost between that command and the next batch. After `restore`, no batch hands over and nothing warns, until `retire` refuses.

**Cause** By reading, `crates/admin/src/backup/install.rs` starts the new log with no pending key.

**Test** `testing/known/operator/restore-forgets-signing-key-use.py`, expected to fail.
