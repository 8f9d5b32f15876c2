# `check` passes some lost and damaged files

**Status:** open. No fix has been tried.

**Found by** a model that tested the fixes to halts and evidence.

**How it showed** `check` exited 0 for an auditor without `accepted`, one with a flipped bit in `totals`, and a proof server without one slice of a pin.

**Cause** `check_complete` in `replica/src/check.rs` takes a missing `accepted` for a node that has not joined, `history/src/pins/folder.rs` reads only the files that are there, and nothing reads `totals`.
A node that is still joining or copying a pin rightly lacks such files. `blinders` has no checksum.

**Test** `testing/known/review-replica/check-passes-lost-and-damaged-small-files.py`, expected to fail.
