# `restore` takes no batch from an earlier release's backup into a refilled store

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** The store is lost after an upgrade, before a new backup is taken. `anchor found --lost` refills it from the caches, and `restore` is given the old backup.

**How it shows** It exits 0 with no warning, says "from a backup of batch 600" of one that ends at 10, and brings none of its batches back.

**Cause** A backup that is a data folder gave history only to a store that had none. The message showed the store's batch.

**Fix** If such a folder has a batch that the store has lost, and not let expire, the restore makes a history of it in its scratch folder, and takes that back like any backup. If it cannot, it warns. The message has the folder's own batch.

**Cost** In that case, the time and scratch space for a snapshot and the folder's deltas, while the ledger is down. Not timed at full size.

**Test** `a_backup_that_is_a_data_folder_gives_its_batches_to_a_refilled_store` in `crates/rootbook/tests/operations/lost_history.rs`.
