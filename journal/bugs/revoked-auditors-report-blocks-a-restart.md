# A revoked auditor's last report stopped a restart

**Found by** a model that tested changes of members.

**How it showed** An auditor reported a batch far ahead and was revoked. After the next restart the ledger waited for it to be dismissed.

**Cause** Relays keep each name's last report, and the check took every number for an objection.

**Fix** A number or an uncheckable header counts only from a member of the roster. A signed header counts from anybody.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `what_a_revoked_auditor_once_reported_holds_up_no_start`.
