# With a folder anchor, a machine that is put back with its relays saves a rejected call

**Status:** open, for a snapshot of the disk

**Found by** a model that tested the faults that the project had admitted.

**How it shows** `outcome` calls an id rejected. Every node's folder and the store go back to just before, and the `PUT` that was fenced is saved. It is what [keeping the fence on relays' disks](put-back-folder-forgets-a-rejection.md) leaves.

**Cause** A rejection has no header, and the exchange's folder keeps no fence.

**Fix** A store that is put back from a copy of its files [is noticed](../copied-anchors.md), and the start waits.

**A way out** After a snapshot of the disk, for curl there is none but an anchor in a bucket or etcd, since all state equals that of a run in which nobody asked.

**Test** `testing/known/admitted/put-back-relay-forgets-a-rejection.py`, expected to fail.
