# `restore BACKUP` leaves a pin's damaged snapshot in the store

**Status:** fixed

**Found by** a model that fixed other faults of backups.

**How it shows** One bit flips in the store's snapshot of an old pin. `restore` from a backup that has it sound exits 0, and `rebuild` of that batch then fails. A snapshot that was lost does come back.

**Cause** A restore [compares the store's older objects by name](../what-a-backup-keeps.md#what-a-restore-takes), since reading them all would keep the ledger down.

**A first fix** read the snapshots of old pins and of runs' bases for a minute, while the ledger was down, and copied each harmed one. That left later snapshots and all blocks. A model that tested it found that it [stopped at an archived pin](archived-pin-stops-a-restore.md), and could not mend a pin from a backup that had only its run.

**Fix** Once `restore BACKUP` has said that the ledger nodes may start, it reads the whole store, pins first, as `anchor found --lost` does. It copies each harmed object from the backup. If the backup is from before that object was made, it derives the snapshot or packs the block from the backup's run. This only adds objects, so the ledger may run. What stays harmed gets a warning. See `crates/archive/src/copying/mending.rs`.

**Cost** The command ends only when it has read the store, so a script must start the nodes on its output and not on its exit. The ledger's downtime loses the first fix's minute. Not timed at full size.

**Left** If the command is stopped in that part, `check --store` lists what is left, which must be [copied by hand](../../docs/runbook.md#an-object-in-the-store) or takes another restore. A block cannot be made from a backup that ends inside it.

**Tests** `crates/archive/tests/history/mending.rs`, and `a_restore_makes_a_damaged_pin_again_from_a_backup_that_has_only_its_run` in `crates/rootbook/tests/operations/backups_in_use.rs`.
