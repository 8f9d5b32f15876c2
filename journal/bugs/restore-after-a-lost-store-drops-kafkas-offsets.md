# The runbook's restore after a lost store threw Kafka's offsets away

**Found by** a model that tested recovery.

**How it showed** After `anchor found --lost` and `restore BACKUP`, the connector said that the offsets were lost. Every ledger disk and the backup had had them.

**Cause** The refill wrote each batch from the delta caches, which have no notes. `restore` read only the store's first copy, which then hid the backup's, and never the old logs.

**Fix** `put_batch` takes the note, so a writer must say what it has. `KnownNotes` gathers them from logs and slots, for the refill and for each batch that a restore adds. A restore takes the last note from those, or else from any copy of the newest batch in the store or the backup. An old log also knows a note that is some batches old.

**Left** With every log and the anchor lost, a note counts only if it is the newest batch's own. A batch that is made again from a block has none.

**Test** `a_restore_after_a_lost_store_takes_the_last_note_from_the_old_disks`, `a_refill_stores_the_note_with_its_batch` and `a_batch_that_was_refilled_without_its_note_does_not_hide_the_backups` in `crates/rootbook/tests/operations/notes.rs`.

**Cost** A refill reads each ledger node's log once.
