# A proof server's own deltas take the room of its pins

**Status:** open, and no fix has been tried.

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** On a slow ledger, `data/deltas/` took 36.8 of 40 usable MiB, and four pins of 0.5 MiB failed. Before 4010fcd5 all were written.

**Cause** `OwnDeltas::keep` fills the disk down to `pins.leave_free_bytes`, and never makes way. A pin needs more than that.

**Test** `testing/known/known-followers/spare-deltas-take-the-room-of-pins.py`, expected to fail.
