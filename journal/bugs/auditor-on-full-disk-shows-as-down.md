# An auditor that restarted on a full disk showed as down

**Found by** a model that tested history.

**How it showed** `status` said `down`, and only the log gave the cause.

**Cause** It reported nothing until it had both read and rewritten its accepted headers.

**Fix** It reports once it has read them. Only cosigning waits for the rewrite.

**Test** `crates/follower/tests/auditor/crashes.rs`, `a_restart_on_a_full_disk_is_reported_and_cosigns_nothing_meanwhile`.
