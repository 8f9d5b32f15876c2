# `unpin` drops the only base

**Status:** open, and no fix has been tried.

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** Every pin was lost, and the ledger ordered a base. `unpin` of that batch exited 0, and the batches up to the next base could no longer be rebuilt.

**Cause** The ledger's order is an order like the exchange's, so a withdrawal ends both.

**Test** `testing/known/known-followers/unpin-drops-the-only-base.py`, expected to fail.
