# A damaged old edition stopped a restore

**Found by** a model that listed the known issues.

**How it showed** `restore` with a backup failed if the store had no sound copy of the edition of the policy at which that backup ends, though later editions were sound.

**Cause** It reads that edition only to learn whether it may skip taking back the backup's holds. A missing one meant no, and a damaged one was an error.

**Fix** Both mean no.

**Test** `crates/rootbook/tests/operations/from_the_store.rs`, `a_backup_serves_though_the_store_has_damaged_the_old_edition_at_which_it_ends`.
