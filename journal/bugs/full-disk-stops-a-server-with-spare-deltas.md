# A full disk stops a proof server that has spare deltas

**Status:** fixed

**Found by** a model that reviewed the fix for [a brief shortage](briefly-full-disk-erases-a-proof-servers-deltas.md), which brought it.

**How it showed** Other files took the rest of the disk, and stayed. After a restart the server stayed `joining`, beside 5 MB of spare deltas.

**Cause** They make way only for a pin, a compaction or a spill. The follower's own writes, such as the accepted log at each start, do not count as waiting.

**Failed attempt** Spares that a ledger node listed went for such a write (071541a8), and the script passed. A model that reviewed it restarted a server during six seconds of a full disk. It erased 60 of 61 spares, and with room back it could not start while the ledger was down. That outlasts its fault and this bug does not, so the change was undone.

**Test** `testing/known/review-replica/full-disk-stops-a-server-with-spare-deltas.py` at `2124f31e`.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): there are no spare deltas, and a start needs no room.
