# A PUT was told that the saved id before it was rejected

**Found by** a model that tested the commit path.

**How it showed** Sent with the ticket of its own 422, it got `after_rejected`.

**Cause** That ticket was also held against the fence of the id that it follows.

**Fix** If that id is the last saved when the call begins, no fence on it counts.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_put_follows_a_saved_id_however_often_that_was_rejected`.
