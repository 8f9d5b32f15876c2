# A store that was put back got its batches again, but not its cosignatures or evidence

**Found by** a model that reviewed the move to the store, before its release.

**How it showed** A relay told auditors of no gap where the packs were gone. Evidence stayed on the relay's disk alone.

**Cause** A relay only ever added the stored coverage to its own. A ledger node never looked again at evidence that it had written.

**Fix** A relay reads again each group where its coverage has more than the store's. A ledger node looks for its evidence once a minute.

**Test** `crates/feed/tests/feed/old_cosignatures.rs`, the two with `loses_by_being_put_back` in their names.
