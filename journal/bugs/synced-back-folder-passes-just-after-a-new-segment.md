# A folder anchor that was synced back passed, just after a new segment began

**Found by** a model that tested the fixes of the anchor and the store.

**How it showed** A cluster folder was put back by replacing only the files that differed, just past slot 100,000. The ledger signed a batch twice, unasked.

**Cause** The check for copies took the files of the last two segments together, and wanted all of them to be new. The earlier segment had not changed, so it was not copied.

**Fix** The note names each file's segment, and only the newest segment that was noted is judged.

**Test** `a_copy_of_the_newest_segment_alone_is_noticed_and_a_new_segment_is_no_copy` in `crates/objects/tests/stores/folder.rs`, seen to fail without the fix.
