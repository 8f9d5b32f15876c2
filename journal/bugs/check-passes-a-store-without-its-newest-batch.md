# `check --store` passes a store that has lost its newest batches

**Status:** fixed, where the command can read the anchor

**Found by** a model that tested backups, as a lead.

**How it showed** With the ledger stopped and the last batch's object gone, it said "No damage in the store, up to batch 2" and exited 0, though batch 3 was saved.

**Cause** It took the store's own end for the ledger's. No object shows that a later one is lost.

**Fix** It first reads the anchor's newest batch. If the store still lacks that 10 s after the reading, it names both batches and exits 2, since a lost batch cannot be told from one that is not stored yet.

**Cost** It exits 2 for a ledger that was stopped before it had stored everything. With a reader's keys, which need not reach the anchor, it warns that such a loss would not show, after up to 15 s.

**Not a fault** A move passes such a store too. The next anchor knows the batch, and the ledger nodes put it back in the new place.

**Test** `a_store_without_its_newest_batch_passes_no_check_until_that_is_put_back_after_a_move` in `crates/rootbook/tests/operations/moved_anchors.rs`.
