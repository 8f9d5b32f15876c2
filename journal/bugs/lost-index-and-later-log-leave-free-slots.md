# A folder anchor that loses its index, and later its log, is called put back

**Status:** open

**Found by** a model that tested the fixes to the anchor and the store.

**How it shows** It loses its index, runs on, and later loses its log. After a restore, `anchor found` advises `--lost`, though the spare was never touched.

**Cause** Probably in `crates/objects/src/folder/segment.rs`: a remade index is filled only for slots that are read, and a blank entry with no record in the log reads as free.

**Test** `testing/known/services/lost-index-and-later-log-leave-free-slots.py`, expected to fail.
