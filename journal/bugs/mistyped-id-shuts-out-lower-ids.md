# An id that is too high by mistake is saved

**Status:** open

**Found by** a model that read the journal for what it left open.

**How it showed** Id 2 was typed as 2000000, and id 3 was then rejected. No balance is wrong, and batches go on from 2000001.

**Cause** Ids must rise, and need not be consecutive.

**Why no fix is possible** The ledger cannot tell a slip from a move to timestamps as ids, which both releases allow. [The highest id](../highest-id.md) has the limits that were weighed.
A saved id is in a signed header, so it cannot be taken back.

**Test** `testing/known/limits/mistyped-id-shuts-out-lower-ids.py`, expected to fail.
