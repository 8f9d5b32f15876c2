# A slow anchor, and the batches that were sent twice

## The problem

A slot takes two results, so the ledger should keep its pace while a write takes less than two intervals. But over three sites, with an etcd that was slow and lost packets, roots fell 7 s behind and went on falling.
And with a MinIO that took 1 s for a request, each batch took two slots.

## The cause

It was in the client. Once a batch has waited two seconds, the client asks for a ticket, to learn whether its answer was lost. The leader gives a ticket only when all committed seals have taken effect, so
that ticket waited for the batch's own slot. It then left with the answer, and came first. It said that the id was saved, so the client dropped its request and sent the batch again.

A repeat is a command too, and has a result in a slot. So once roots were two seconds late, most batches took two places, and the backlog could not end.

The client now waits 500 ms for the answer after such a ticket. An answer that is really lost is asked for that much later.

| On a paused clock, 12 ms apart | Before, with five nodes | Now, with three |
|---|---|---|
| Three requests of 1 s for a slot, and one batch at a time | 16 slots for 8 batches | 3 for 3 |
| 900 ms for a slot, and a batch every 500 ms | Roots took 9 s by the 20th batch, and 15 by the 60th | All 30 took under 4.5 s |

Those are the tests in `crates/ledger/tests/cluster/slow_anchor.rs`. The run over three sites has not been repeated, so that it had this cause is an inference.

## Wrong guesses

- That the leader wrote an empty slot for a checkpoint, or failed to share slots. With a real etcd 400 ms away, a backlog of 14 batches drained at two for each slot.
- That followers' writes, which begin after 500 ms, got in the leader's way. The slots in the tests above show no sign of that.

## Next

1. A submit's own ticket also waits for the slots under way, so a whole batch can wait for three writes in turn where two would do. It needs only a leader that a majority confirms, but `last_id` would then no longer cover a root that a follower has just published. It was left.
2. When a real etcd's round trip jumped from 2 to 650 ms, one slot took 10 s. Every call is repeated each 150 ms on a connection whose window had probably collapsed. That was seen once, and not traced.
3. Released clients still send such a batch again. Their answers are right, and only the pace suffers.
