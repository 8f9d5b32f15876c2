# The spool's unit shuts out the exchange's writer

**Status:** open. No fix has been tried.

**Found by** a model that tested the operator's tools.

**How it showed** With the unit's user and umask, applied by hand, a group member's `spool add` failed with "Permission denied".

**Cause** The unit has `UMask=0077`, so the submitter makes `saved/` and `STOPPED` private. `add` looks in `saved/` too.

**Test** `testing/known/operator-tools/spool-unit-shuts-out-the-exchanges-writer.py`, expected to fail.
