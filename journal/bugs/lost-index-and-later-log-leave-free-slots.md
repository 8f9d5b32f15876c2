# A folder anchor that loses its index, and later its log, is called put back

**Status:** fixed

**Found by** a model that tested the fixes to the anchor and the store.

**How it shows** It loses its index, runs on, and later loses its log. After a restore, `anchor found` advises `--lost`, though the spare was never touched.

**Cause** In `crates/objects/src/folder/segment.rs`: a remade index is filled only for slots that are read, and a blank entry with no record in the log reads as free.

**Fix** A slot with no sound entry is sought in the spare, which holds only winners, and then in the log. Either find mends the log and the index.

**Left** An anchor that lost its spare and its log in turn still lost old slots. That was [fixed later](anchor-files-lost-in-turn-leave-free-slots.md).

**Cost** Each look at a free slot also opens the spare and asks its size. That was not timed.

**Test** `a_winner_that_only_the_spare_still_has_keeps_its_slot` in `crates/objects/tests/stores/folder_anchor.rs`.
