# An old pack with a bad bit failed every new backup

**Status:** fixed

**Found by** a model that read the code.

**How it showed** Nobody could sign its lost record again, so each run exited 1, even after the pack's trace was removed.

**Cause** Removing a trace gave up only an object that was absent, and a damaged pack must stay for its other records.

**Fix** A damaged pack with no trace is passed over with a warning. The backup still gets its sound records.

**Test** `a_damaged_packs_sound_records_are_copied_and_a_backup_fails_until_it_has_the_rest` in `crates/archive/tests/history/holdings.rs`.

**Cost** A pack that was damaged before it ever had a trace gives only that warning too.
