# A brief shortage of disk erased a proof server's own deltas

**Found by** a model that reviewed the fix for [the room of pins](spare-deltas-take-the-room-of-pins.md), which brought it.

**How it showed** With the ledger down, another file left 400 MiB free for 5 s. All 61 deltas went, and the server could not restart.

**Cause** They made way by the free space of the moment, though nothing waited for room, and they were too small to make it.

**Fix** They go only for a pin that has just found no room, or while compaction fails, and only if together they would make that room (`DeltaKeeper::wanted_room`). All still go if changes can neither stay in memory nor spill.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_servers_own_deltas_make_way_only_when_a_pin_then_fits`. It replaces a test which asked that they go for a reserve that no disk could give.

**Cost** A pin that needs their room fails once, and is written at its next try, 5 s later. A pin or a compaction that falls in a brief shortage still costs deltas, if that lets it go on.
