# A holder that lagged hid its sound twin

**Found by** a model that tested the engine.

**How it showed** One holder of a range was cut off from its feed, and the other was 150 ms away. Answers came at the stuck holder's batch, and recent batches got 503.

**Cause** Once a holder had said that it was behind, the others had only 50 ms more.

**Fix** The others are awaited until they answer or fall silent.

**Test** `crates/follower/src/prover/tests/ranges.rs`, `a_holder_that_lags_does_not_hide_a_twin_that_is_slow`.

**Cost** If one holder lags and its twin has vanished, an answer takes up to 2 s.
