# A paused auditor was not awaited though nobody was level

**Found by** a model that tested the core's known issues.

**How it showed** The ledger went back to batch 2 and its servers to batch 1. One auditor of three held batch 3 and was paused. Batch 3 was signed again.

**Cause** Once every server had answered with any header, auditors counted only towards the trust file's demand.

**Fix** Every auditor is awaited unless somebody has the ledger's newest header.

**Test** `crates/ledger/src/rollback/rule/tests.rs`: `every_auditor_is_awaited_unless_somebody_is_level`.

**Cost** With no follower level, one silent auditor holds up a restart until the exchange calls with its header, or it is dismissed.
