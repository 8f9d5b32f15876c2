# One damaged block stopped a first backup

**Found by** a model that reviewed restores from the store.

**How it showed** With one large block damaged in the store, no backup could be begun at all.

**Cause** A pass ended at the first object that it needed and could not read, and a copy with no policy is no backup.

**Fix** It copies the rest, and then fails. A first copy gets its policy and a note in `owed/`, so each later run tries that object again, and fails until it has it.

**Test** `crates/archive/tests/history/copying.rs`, `a_first_copy_takes_all_but_a_damaged_large_block_and_fails_until_it_has_that`.
