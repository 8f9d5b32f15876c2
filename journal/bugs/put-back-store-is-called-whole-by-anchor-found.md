# `anchor found --lost` calls a store whole that has lost batches

**Status:** open

**Found by** a model that tested the core.

**How it shows** It says `Kept: every batch from 0 on`, and to start the ledger nodes. The store ends at batch 50 of 450, and nothing is stored after the start.

**Cause** The refill returns without a word if no ledger disk is at hand, and the command never holds the store's end against `--lacks`, `seen` or the followers.

**Test** `testing/known/operator/put-back-store-is-called-whole-by-anchor-found.py`, expected to fail.
