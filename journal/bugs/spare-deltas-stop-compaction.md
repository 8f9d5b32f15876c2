# A proof server's own deltas stop its compaction

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** With `pins.leave_free_bytes` under two slices, compaction stopped for good. By arithmetic the default is that low from 5 million entries a slice. It began with 4010fcd5.

**Cause** `OwnDeltas::keep` leaves no room for slices, and its deltas go only once compaction has moved on.

**Fix** The same as [for pins](spare-deltas-take-the-room-of-pins.md): the room that the copies leave includes four slices, and compaction needs two. If others take that room, the newest copies go while compaction fails (`Reader::cannot_compact`).

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_servers_own_deltas_make_way_for_a_compaction`.
