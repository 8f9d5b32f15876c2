# On a slow ledger, an auditor skipped batches within the retention

**Found by** a model that tested history and its retention.

**How it showed** Away for half of the retention, it never cosigned the batches that it had missed.

**Cause** Its segments lagged by up to 700 batches of any age, and a restart needs every delta since.

**Fix** Time brings an auditor's compaction due as well. A cycle takes at most about six minutes, and seconds for a small tree.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `an_auditors_segments_catch_up_while_the_ledger_is_idle`.

**Cost** An auditor of a slow or small ledger writes more: up to four segments and about 1 MiB a second, or what it would at the full rate. That one cycle still comes off the retention.
