# A silent store was called damaged

**Found by** a model that tested the store through the commands.

**How it showed** While the bucket gave no answer, `check --store` reported `1 damaged spot in the store`.

**Cause** Any failure of the pass became an entry of `damage`.

**Fix** Such a history is listed under `unread`, as not checked. The command still exits 1.

**Test** `crates/rootbook/tests/commands/lost_folders.rs`, `check_takes_a_store_that_cannot_be_read_for_neither_sound_nor_damaged`.
