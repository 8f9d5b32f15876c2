# A proof server's own deltas stop its compaction

**Status:** open, and no fix has been tried.

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** With `pins.leave_free_bytes` under two slices, compaction stopped for good. By arithmetic the default is that low from 5 million entries a slice. It began with 4010fcd5.

**Cause** `OwnDeltas::keep` leaves no room for slices, and its deltas go only once compaction has moved on.

**Test** `testing/known/known-followers/spare-deltas-stop-compaction.py`, expected to fail.
