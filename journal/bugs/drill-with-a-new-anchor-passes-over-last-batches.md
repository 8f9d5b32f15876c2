# After a lost anchor, the drill passed over `last-batches`

**Found by** a model that wrote scripts for the admitted bugs.

**How it showed** With the anchor replaced and an auditor's `last-batches` copied in, the drill named batch 3, and `restore` reached batch 8.

**Cause** The drill took its goal from the anchor alone. `restore` also counts those folders as witnesses, unless the anchor knows of every batch.

**Fix** Both call `last_batches_past`, on the same condition.

**Left** The drill still asks no running follower how far it is, so after a lost anchor it may name an earlier batch than a restore would reach.

**Test** `copied_last_batches_are_not_passed_over_when_the_anchor_is_lost_too` in `crates/rootbook/tests/operations/from_trees.rs`.
