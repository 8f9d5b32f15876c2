# A pin that was replaced by a shorter one keeps the shorter date in a restore

**Status:** fixed

**Found by** the model that fixed [the forgotten `unpin`](backup-forgets-the-unpin-of-a-kept-batch.md).

**Trigger** `unpin` and `pin --keep` with an earlier date, both between two runs of a backup.

**How it showed** The run gave no warning, and `restore BACKUP` left the earlier date. Without that run it brought the later one back.

**Cause** The note `unpinned/BATCH` has no date, so any pin of that batch overruled it.

**Fix** The run also notes the pin that the backup had, as `unpinned/BATCH-UNTIL-FOR` or `unpinned/BATCH-endless`. While the store's pin ends earlier, each run warns and a restore lengthens it. Earlier releases pass over these names.

**Cost** A shortening that was meant needs one `backup --drop-older`.

**Left by design** If a run has warned of the `unpin` before the new `pin`, that pin is the operator's answer, and its date stands.

**Test** `a_pin_that_was_replaced_by_a_shorter_one_gets_its_date_back_unless_that_was_meant` in `crates/archive/tests/history/holdings.rs`.
