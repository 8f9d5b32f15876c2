# After a bucket is emptied, `anchor found --lost` does not say that the ledger's disks can refill it

**Status:** fixed

**Found by** a model that tested the core.

**How it showed** The bucket had both the store and the anchor, and the ledger's disks were on other machines. The command advised only a restore from a backup, which would have emptied those disks.

**Cause** The advice to send the disks came only with a range of unstored batches, and a store with no batch gives none.

**Fix** The advice for a store with no history names the disks first.

**Test** `a_store_that_is_emptied_with_its_anchor_is_led_to_the_disks_on_other_machines` in `crates/rootbook/tests/operations/moved_anchors.rs`.
