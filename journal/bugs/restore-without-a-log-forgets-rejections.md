# A restore with no surviving log forgets rejections

**Status:** open

**Found by** a model that listed the manual's promises.

**How it showed** A `PUT` with no ticket, of an id that was called rejected, was saved after every ledger disk was lost and the ledger restored.

**Cause** Fences are only in the ledger's log. [A surviving one](restore-forgets-rejections.md) carries them over.

**Why it stays** A rejection changes no header, so no follower or backup learns of it. A fence on every id would refuse each such `PUT` for good, since that floor never falls. A call that was under way is stopped by the exchange's new key.

**Test** `testing/known/known-core/restore-without-a-log-forgets-rejections.py`, expected to fail.
