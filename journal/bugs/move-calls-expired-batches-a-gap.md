# `anchor found` called expired batches a gap

**Status:** fixed

**Found by** a model, which put it among the known issues.

**How it showed** After a shorter retention it said that they cannot be rebuilt, even a pinned one.

**Cause** It took all below the floor for lost.

**Fix** If the floor has risen since the first edition, it says that they have expired, but for pins.

**Test** `a_move_does_not_call_expired_batches_a_gap` in `crates/rootbook/tests/operations/backups_in_use.rs`.
