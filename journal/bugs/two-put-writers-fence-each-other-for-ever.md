# Two writers fenced each other for ever

**Found by** a model that tested the fixes to submitting.

**How it showed** After an `outcome`, two replicas sent the same file by `PUT` in turn, each with the ticket of its newest 422. Every call was `fenced`. No release had this.

**Cause** The fix for [a stalled PUT](fenced-rejection-stops-no-stalled-put.md) raises a fence before each such answer, and that voids the other writer's ticket.

**Fix** Once a call with a ticket is `fenced`, the leader leaves the new ticket alone for 30 s. Other calls that a fence stops meanwhile get 504, which is no rejection and needs no fence.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `two_writers_that_take_turns_do_not_fence_each_other_for_ever` and the next.

**Cost** A call with another old ticket, or none, waits up to 30 s for its 422. Two writers that take turns more than 30 s apart can still fence each other. No wait covers every pace, as long as each rejection ends all earlier tickets.
