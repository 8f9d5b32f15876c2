# A newcomer that started before a dead auditor was revoked left its batches without receipts

**Status:** fixed

**Found by** a model that tested the fixes to trust files and auditors.

**How it showed** `revoke` with the advised `--last-batch` exited 0, and nobody cosigned the batches after that one.

**Cause** The newcomer had joined at recent pieces, and only an empty auditor goes back.

**Fix** A newcomer begins no later than where any indispensable auditor has left off.

**Test** `what_a_stopped_auditor_has_missed_falls_to_newcomers_and_holds_up_its_revocation` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** It replays what that auditor has missed.
