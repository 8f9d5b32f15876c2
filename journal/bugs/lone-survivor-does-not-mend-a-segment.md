# A lone survivor does not mend a segment from the store

**Status:** open. No fix has been tried.

**Found by** a model that tested the core. Another wrote the script.

**How it shows** Two ledger nodes of three are lost, and the third restarts with a bad bit in a segment. The store has every batch, but the node stays `joining`. `restore` gives up the others, waits 120 s and fails. Stopping the node and restoring again works, loses nothing, and makes one ledger node.

**Cause** Partly by reading, `crates/replica/src/restore/loader.rs` leaves the slice to be fetched, and no peer is left. `require_heir_can_catch_up` does not look at the segments.

**Test** `testing/known/operator/lone-survivor-does-not-mend-a-segment.py`, expected to fail.
