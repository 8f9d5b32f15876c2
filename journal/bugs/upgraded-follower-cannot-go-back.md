# An upgraded follower cannot go back

**Status:** fixed

**Found by** a model that tested backups, restores and upgrades.

**Trigger** Plain use. A follower of a ledger of `76499c28` runs 0.4.0 for a few batches, never leads, and is started on the old program again.

**How it showed** It halted, with "log entry 19@1 was written by a later version". The changelog closed the way back only once a new node had led.

**Cause** Every node writes its own checkpoints, and wrote them in its program's version.

**Fix** [The log chooses the format](../one-format.md#the-log-chooses-the-format). A checkpoint keeps its version until a newer entry is committed.

**Test** `it_writes_the_old_versions_until_a_new_leaders_entry_is_committed` in `crates/ledger/src/rules/machine/tests/formats.rs`.

**Cost** None.
