# An unreadable batch held up a returning auditor

**Found by** a model that tested the core.

**How it showed** After one flipped bit in MinIO in a packed batch's own object, the auditor stopped before that batch, though a block had its delta.

**Cause** The feed server turned to the block only for a missing or damaged object.

**Fix** It goes by the rule of all other readers, `calls_for_another_copy`.

**Test** `a_block_gives_a_batch_whose_own_object_is_unreadable` in `crates/feed/tests/feed/past.rs`, seen to fail without the fix.
