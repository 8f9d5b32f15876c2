# After a lost store, `restore` throws away the rosters and trust files that the ledger's disks have

**Status:** fixed

**Found by** a model that tested the core.

**Trigger** The store is lost. The operator runs `anchor found --lost`, and then `restore BACKUP`, as that advises.

**How it shows** Each roster and trust file that came and was replaced after the last backup is gone for good, with no warning.

**Cause** Only a running node read `data/papers/`, and the restore replaced those disks.

**Fix** A refill, `upgrade --node --ahead` and a restore each give the store the files in every disk that they read.

**Left** A file that was replaced before the store ever had it has no batch's number, and only a running node stores it.

**Test** `a_refill_and_a_restore_give_the_store_the_files_that_only_a_disk_has` in `crates/rootbook/tests/commands/ailing_store.rs`.
