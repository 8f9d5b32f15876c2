# After a lost store, backups failed for good and their alert could not fire

**Found by** a model that took a ledger live by the manual.

**How it showed** The timer's run into the old place exited 1 each hour, and `backup_age_seconds` stayed 0.

**Cause** A store that was filled again has had no backup, and for a bucket that was shown as an age of 0.

**Fix** With no backup, the age counts from the store's beginning. `restore` says when its backup needs a new place. An offline run that a ledger node has confirmed now counts as a backup.

**Left** A new place is still needed, since the store's editions no longer follow the backup's. No real Prometheus was run.

**Test** `the_backups_age_grows_in_a_store_that_has_had_none` and `a_restore_says_when_the_store_can_no_longer_bring_its_backup_up_to_date` in `crates/rootbook/tests/operations/backups_in_use.rs`.

**Cost** A ledger on a bucket that takes no backups gets the alert after three hours.
