# With the anchor apart, the steps for an emptied store go in a circle

**Status:** fixed

**Found by** a model that tested the core.

**Trigger** The bucket is emptied. The anchor in etcd is sound, and so are the ledger's disks, on other machines.

**How it shows** `anchor found --lost` says "the anchor is not lost", and `upgrade --node --ahead` says that the bucket is not this ledger's store.

**Cause** The first claimed the place again only if it was gone, and an emptied one still answers.

**Fix** It claims that too, and with no disk at hand says to send the disks and run it again.

**Test** `an_emptied_store_beside_a_sound_anchor_is_refilled_from_another_machine` in `crates/rootbook/tests/operations/lost_history.rs`.
