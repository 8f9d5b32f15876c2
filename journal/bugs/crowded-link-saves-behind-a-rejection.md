# A batch was saved behind a submit whose rejection had been forgotten

**Found by** a model that reviewed [the fix for pipelines](own-pipeline-told-after-rejected.md), which caused it. It was never released.

**How it showed.** Id 1 was told `rejected`, and a new submit saved the same rows. After 64 other rejections, a stalled copy of the first came, and was a repeat. The batch behind it was saved.

**Cause.** The leader took a submit that is not among the newest 64 rejections for one that was never rejected.

**Fix.** A repeat counts only if no rejection since its ticket can have been forgotten: there have been fewer than 64 in all, or at most 64 entries since.

**Test.** `crates/ledger/tests/cluster/reasons.rs`, `a_late_copy_that_is_saved_as_a_repeat_does_not_hide_its_submits_rejection`, with 70 later rejections.

**Cost.** Behind an older repeat, a batch gets `after_rejected`, as it did before. It is truly not saved, and a new submit of it works.
