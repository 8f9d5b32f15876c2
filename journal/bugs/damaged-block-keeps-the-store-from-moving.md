# A damaged large block or snapshot kept the store from being moved

**Status:** fixed

**Found by** a model, which put it among the known issues.

**How it showed** `anchor found --store` was refused for as long as the object was kept.

**Cause** A move failed as a backup does.

**Fix** A store takes such an object as it is, with a warning, since the rest of it still proves accounts. One that is only unreadable may yet be sound, so the move is refused until that is mended or removed.

**Test** `a_first_backup_takes_all_but_a_damaged_large_block_and_fails_until_it_has_that` in `crates/archive/tests/history/copying.rs`.
