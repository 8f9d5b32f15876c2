# A flipped bit stopped a lagging auditor for good

**Found by** a model that tested the followers' known issues.

**How it showed** An auditor was 200 batches behind, with a flipped bit in a total and damage in that slice's segment. It reported `batch 2 is unjudged` for ever, though a pin and every delta were kept.

**Cause** It asked only for the newest piece, which was past the batch that it had to judge.

**Fix** An open follower then takes the slice from the newest pin at or before its last batch, checks it against that batch's table, and replays.

**Test** `crates/follower/tests/auditor/damage.rs`, `an_open_auditor_judges_that_batch_from_a_pin_if_the_pieces_are_past_it`.

**Left open** for a blind auditor, and for one that reaches only relays: `testing/known/known-followers/flipped-bit-stops-an-auditor-that-reaches-no-pin.py` at `2124f31e`. Pins are open, and relays do not pass them on, so that takes a new route. Relays would also need the right to read pins, and so books of any age. That was not tried.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): relays give any auditor an older piece from there.
