# A lagging proof server keeps `restore --accept-gap` from going on

**Status:** open

**Found by** a model that tested the fixes to backups and restores.

**How it shows** After a long outage of the store, the ledger and the relay are lost. One proof server has the newest root, and another is just past the store's end. `restore` refuses and offers no gap, so the manual would have a new ledger founded.

**Cause** `take_from_trees` asks once for the first delta that a proof server can give. The laggard's deltas follow the store's, so it sees no gap, and gives up at their end.

**Test** `testing/known/operator/lagging-proof-server-defeats-accept-gap.py`, expected to fail.
