# Old disks under a new anchor can sign an unstored batch twice

**Status:** open

**Found by** a model that read the code.

**Two histories** In one, the ledger stopped at batch 3 and its anchor was lost. In the other it first saved batch 4 or rejected a call, the store never got that, the anchor was lost, and the disks went back. If no node or witness that knows of it is heard, every byte within reach is the same in both. The first must go on after `anchor found --lost`, and so the second does.

**What tells them apart** Any holder of the later header that is heard: a ledger node, a follower, `seen` or [the store](new-anchor-ignores-the-stores-headers.md).

**Test** `testing/known/admitted/old-disks-with-a-new-anchor-sign-twice.py`, expected to fail.
