# One dead proof server keeps all pins from ending

**Status:** fixed

**Found by** a model that tried the followers' known faults.

**How it showed** With one proof server of three killed, a pin outlived its end, and a batch that was never pinned got 503, not 410.

**Cause** An order counts once any one proof server has it, so a silent one may hold the only order that extends a pin (`history/src/pins/status.rs`).

**Why it stayed** The proposed fix lets `pin` succeed only once most ledger nodes have the order, and lets a majority of them say that there is none. That deletes promised pins in three cases:

- The silent server may have promised a scheduled pin for longer, under its own `keep_ms`. No ledger node keeps that promise.
- Both releases count an order that one proof server took, so their commands and stored orders have no such majority.
- The one node that two majorities share may have an old or empty disk. Orders are not in the Raft log, which alone is guarded against that.

Orders and promises would have to become log entries. Until then a late end costs only room, and an early one loses history. Removing the dead server ends the wait.

**Failed attempts** A model that tested the fixes to proof servers let most ledger nodes say that there is no order. The script passed. Then a pin was extended to seven years while one server was down, the server that knew stopped, and the only ledger node's `pins/` went back to a copy from before. The other server answered 410 for that pin, which it proves without the change. It was taken out again.

**Test** `testing/known/known-followers/dead-proof-server-stops-expiry.py` at `2124f31e`.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): one policy there has every pin, and no proof server has a say.
