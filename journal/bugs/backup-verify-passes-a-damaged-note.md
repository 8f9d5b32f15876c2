# `backup --verify` passed a damaged note

**Found by** a model that tested recovery.

**How it showed** With a bit flipped in the newest batch's note, `backup --verify` exited 0. `check --store`, `backup --mend` and the scrub passed it too.

**Cause** The check read a batch only up to its last slice. The one reader of notes dropped a damaged one in silence, and looked at no spare copy.

**Fix** One reader takes the whole object, and a damaged note is damage like any other. A scrub asks its node for the note before it writes the batch again without one. A copier takes the batch without its note only if no copy is sound, and warns.

**Test** `a_damaged_note_fails_every_check_and_is_mended` in `crates/rootbook/tests/operations/notes.rs`.

**Cost** None that was measured. The note comes in the same request.
