# Java's open batches starved the one whose turn it was

**Found by** a model that tested the clients and connectors.

**How it showed** After an outage of 20 s, in which a back end opened a batch every 500 ms, the next batch got 429 for ever, and so did `rootbook submit`.

**Cause** Every open batch uploaded at once, and the later ones held all of the leader's 16 places. [Python had the same fault](python-open-batches-deadlock-after-an-outage.md), and its fix was not carried over.

**Fix** The four oldest upload early. Any other has no thread and makes no call until it is among those, or is submitted. Its submit still counts from its opening, so `outcome` ends it as before.

**Test** `SubmittingTest.manyOpenBatchesLeaveTheLeaderRoomForTheOneWhoseTurnItIs`.

**Cost** A fifth open batch sends its rows later. The bound is for each `Exchange`, as in Python, so four or more writers that all hold four later batches open could still fill the leader.
