# The steps for a lost store drop pins and a longer retention, if the ledger's disks are on other machines

**Status:** fixed

**Found by** a model that tested the core.

**Trigger** The bucket is lost. The operator runs `anchor found --lost`, `upgrade --node --ahead` on each machine, the first again, and `restore BACKUP`, as the manual says. The ledger's disks are then emptied.

**How it shows** Every command exits 0 with no warning. A pin from after the last backup is gone, and the retention has fallen from ten years to seven.

**Cause** Only a running node read `data/promised`, and `restore` for the disks in `c`.

**Fix** Each disk that is sent or read leaves that file in its notes. A filling gives the store those pins and that retention before it removes the notes.

**Test** `disks_on_other_machines_give_a_refilled_store_its_batches_pins_and_retention` in `crates/rootbook/tests/operations/lost_history.rs`.
