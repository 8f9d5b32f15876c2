# After one stall of a range's holder, `catch_up=true` no longer waited

**Found by** a model that tested the storage engine.

**How it showed.** Each read of a batch just saved gave the batch before, long after the holder had recovered.

**Cause.** A stuck holder is not asked to wait. Each answer that it was behind marked it as stuck at its new batch.

**Fix.** A holder that has moved since it was marked is asked again, and may wait.

**Test.** `crates/follower/src/prover/tests/ranges.rs`: `a_holder_that_was_stuck_is_waited_for_again_once_it_has_moved`.
