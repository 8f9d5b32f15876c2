# A proof server's own deltas take the room of its pins

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** On a slow ledger, `data/deltas/` took 36.8 of 40 usable MiB, and four pins of 0.5 MiB failed. Before 4010fcd5 all were written.

**Cause** `OwnDeltas::keep` fills the disk down to `pins.leave_free_bytes`, and never makes way. A pin needs more than that.

**Fix** The copies leave `pins.leave_free_bytes`, three times the tree and four slices (`PinSettings::room_to_leave`), which is more than a pin asks for. The newest are dropped [when a pin or a compaction waits for their room](briefly-full-disk-erases-a-proof-servers-deltas.md). All go if changes can neither stay in memory nor spill.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_servers_own_deltas_make_way_only_when_a_pin_then_fits`.

**Cost** A proof server with less room than that needs the ledger to restart, on a slow ledger. The room is reckoned from the newest tree, so an ordered pin of a batch with over three times as many entries may still wait for it.
