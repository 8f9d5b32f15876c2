# One unreadable object stopped a backup, or a restore from one, at once

**Status:** fixed

**Found by** a model that tested the core on MinIO.

**How it showed** MinIO answers a flipped bit with an error, and copying ended at it.

**Cause** Copying went on only past an object that was absent or damaged.

**Fix** A backup takes the rest, and fails unless others have the same history. A restore names what it cannot take.

**Test** `an_unreadable_pin_keeps_nothing_else_from_a_backup_or_a_restore_and_is_never_left_behind` in `crates/archive/tests/history/regaining.rs`.
