# `check` reports damage in `data/deltas/` that no run mends

**Status:** open, and no fix has been tried.

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md).

**How it showed** A bit flipped in the oldest delta. `check` said that the node would repair itself, and still failed after a run.

**Cause** Only what a restart reads is checked and fetched again.

**Test** `testing/known/known-followers/check-reports-own-deltas-that-are-never-mended.py`, expected to fail.
