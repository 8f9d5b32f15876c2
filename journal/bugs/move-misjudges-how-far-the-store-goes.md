# `anchor found` skipped two checks on a damaged batch or a stale checkpoint

**Status:** fixed

**Found by** a model that read the code.

**Cause** If the store's newest batch was damaged, no header was held against the anchor, so a short one was moved as sound. And any checkpoint in the cluster folder, however old, lifted the refusal at over 10,000 unstored batches.

**Fix** It steps back to the newest header that it can check. A checkpoint answers only for the batches up to its own slot.

**Not covered** An anchor that lacks only the damaged batches. A start still waits on their names.

**Test** `a_damaged_newest_batch_does_not_hide_that_the_anchor_is_short` in `crates/rootbook/tests/operations/moved_anchors.rs`, and the test in `crates/admin/src/next_anchor/unstored.rs`.
