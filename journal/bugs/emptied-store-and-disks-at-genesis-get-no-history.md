# An emptied store gets no history if the ledger disks at hand went back to genesis

**Status:** fixed where a relay's disk at hand has batches

**Found by** [the simulator](../runs/seeds.md), and then repeated on real processes by a model.

**How it showed** `anchor found --lost` filled nothing, though the relay's disk had every batch. The ledger ran on, and stored no batch.

**Cause** Ledger disks at genesis were taken for what folders leave behind when they are copied out.

**Fix** They count once any server's disk in the cluster folder has a later batch.

**What is left** If every disk at hand is at genesis, it still fills nothing. Run it again once a ledger node there has caught up. The simulator's seed was not run again.

**Test** `crates/rootbook/tests/operations/lost_history.rs`: `ledger_disks_that_went_back_to_genesis_do_not_keep_a_relays_from_filling_the_store`.

**Test of what is left** `testing/known/operator/emptied-store-and-disks-at-genesis-get-no-history.py`, expected to fail.
