# `statement` called a pinned batch no longer kept

**Found by** a model that tested recovery.

**How it showed** With batches 5 and 6 pinned and past the retention, a statement from 5 to 6 said that batch 6 is no longer kept.

**Cause** It took the batch after a run's end for gone, without asking the policy.

**Fix** If that batch is kept, it says that the changes are not.

**Test** `a_pin_outlasts_the_retention_and_its_end_costs_no_other_batch` in `crates/rootbook/tests/commands/holds.rs`.
