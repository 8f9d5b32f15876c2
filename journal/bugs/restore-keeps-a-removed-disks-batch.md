# A restore kept a removed disk's batch

**Found by** a model that tested the operator's tools (operator).

**How it showed.** A disk from before an earlier restore caused a refusal that blamed the relays, and so did every run without it.

**Cause.** Its batch stayed in the reused copy.

**Fix.** Each run copies afresh, and the refusal names the disk.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_disk_with_another_history_is_named_and_then_forgotten`.
