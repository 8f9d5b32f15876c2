# A PUT was told `fenced`, and an earlier call was then saved

**Found by** a model that tested power cuts.

**How it showed** A call with a ticket stalled, a second got 422 `fenced`, and the first was saved.

**Cause** A call that a fence stops raises none.

**Fix** The leader logs a fence, as for `outcome`, before it answers a PUT with `fenced`. If the id is saved by then, the answer is 504. The log's rules are unchanged.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_put_that_is_called_fenced_ends_the_calls_under_way`.

**Cost** One more commit for such a call, and a late copy of an old PUT ends a fresh call.
