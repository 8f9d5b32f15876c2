# A backup on another server verified, and could not be restored

**Found by** a model that took a ledger live by the manual.

**How it showed** `restore` opened the store and the backup with one set of keys. Downloaded to a folder, the backup was said to be none.

**Cause** There was one set of variables for each provider, and a folder needed a marker that no bucket has.

**Fix** If any variable begins with `ROOTBOOK_BACKUP_`, the backup goes by those alone. A folder with a trust file and a policy is read without the marker.

**Left** `anchor found --store` between two S3 servers still has one set of variables.

**Test** `a_backup_on_another_server_is_restored_from_with_variables_of_its_own` in `crates/rootbook/tests/operations/buckets.rs`, and `a_backup_that_was_downloaded_from_a_bucket_is_read_as_it_is` in `backups_in_use.rs`.
