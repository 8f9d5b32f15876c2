# A folder anchor that loses its files in turn loses old slots

**Status:** open

**Found by** a model that tested [the fix for a lost index](lost-index-and-later-log-leave-free-slots.md).

**How it shows** It loses its index, later its spare, and later its log, with starts and batches between. `anchor found` then calls it put back. The script depends on timing: it failed in four of nine runs.

**Cause** A lost file is mended only at the slots that are read, so the anchor never regains its second copy. No fix has been tried.

**Test** `testing/known/operator/anchor-files-lost-in-turn-leave-free-slots.py`, expected to fail.
