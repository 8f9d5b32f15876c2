# `anchor found --lost` calls a store whole that has lost its later batches

**Status:** fixed

**Found by** a model that tested the core.

**Trigger** The bucket is put back further than the caches reach, and the ledger's disks are on other machines.

**How it shows** "Kept: every batch from 0 on" and "Start the ledger nodes". The store ends at batch 50 of 450, and after the start nothing more is stored.

**Cause** With no ledger disk at hand the refill does nothing, and the command printed the policy's open run.

**Fix** It then holds the store's last batch against `seen`, the relays and the proof servers. If they are ahead, it says where the store ends, and to send the disks and run it again first. It cannot forbid the start, since a last batch may be only in a log. A run after such a sending no longer says that nothing is lost.

**Test** `disks_on_other_machines_give_a_refilled_store_its_batches_pins_and_retention` in `crates/rootbook/tests/operations/lost_history.rs`.
