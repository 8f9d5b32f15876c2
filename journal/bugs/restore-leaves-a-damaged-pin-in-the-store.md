# `restore BACKUP` leaves a pin's damaged snapshot in the store

**Status:** fixed, for as many snapshots as can be read in a minute

**Found by** a model that fixed other faults of backups.

**How it shows** One bit flips in the store's snapshot of an old pin. `restore` from a backup that has it sound exits 0, and `rebuild` of that batch then fails. A snapshot that was lost does come back.

**Cause** A restore [compares the store's older objects by name](../what-a-backup-keeps.md#what-a-restore-takes), since reading them all would keep the ledger down.

**Fix** A restore reads the store's snapshots of old pins and of runs' bases, and copies each harmed one from the backup. If the backup cannot give it, a warning names the batch.

**A regression** At first a snapshot that the bucket refused to give, as from an archive class, failed the whole restore. A model that tested the fix found that. Such a failure now only warns.

**Cost** Up to a minute more of reading, and the time to copy what is harmed. After that minute it says where it stopped.

**Left** Snapshots past that minute, and old blocks, are still compared by name. `check --store` reads those while the ledger runs, and they can be [copied from the backup](../../docs/disasters.md#an-object-in-the-store).

**Test** `a_restore_mends_the_stores_snapshots_of_old_pins` in `crates/archive/tests/history/holdings.rs`.
