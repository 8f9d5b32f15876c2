# With a folder anchor, a machine that is resumed with its memory signs twice for a caller that went back with it, or never heard that its batch was saved

**Status:** open

**Found by** a model that tested the faults that the project had admitted.

**How it shows** Batch 4 has a receipt. The only machine and the exchange are resumed from before it, and id 4 is saved again with another root. It is what [the fix for a resumed machine](resumed-machine-signs-twice.md) leaves.

**Cause** The folder anchor is in the snapshot, so nothing that reaches the machine differs from a run in which it was only paused.

**A way out** [None inside the machine](../copied-anchors.md#what-no-program-can-tell). An anchor in a bucket or etcd stops it.

**Test** `testing/known/admitted/resumed-machine-and-caller-sign-twice.py`, expected to fail.
