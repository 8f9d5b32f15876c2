# `restore BACKUP` does not undo the `unpin` of a batch that is still kept

**Status:** fixed

**Found by** a model that tested the fixes to backups and restores.

**How it shows** It exits 0 with no warning, the pin is not back, and the batch later expires.

**Cause** `holds_lost_early_to` counts only holds outside the store's runs, so `regain` in `crates/archive/src/copying/regaining.rs` wants nothing from the backup.

**Fix** After the join, `regain` asks again for each of the backup's holds that the store has ended or shortened before its time. Counting such a hold in `keeps_more_than` would have copied back every batch that has rightly expired since, while the ledger is down.

**Cost** An `unpin` that was meant, and is newer than the backup, must be repeated after a restore, as the manual says.

**Test** `pins_of_batches_that_are_still_kept_come_back_unless_they_ran_out` in `crates/archive/tests/history/holdings.rs`.
