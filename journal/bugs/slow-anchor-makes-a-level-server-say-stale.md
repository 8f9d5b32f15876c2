# A slow anchor makes a level proof server say `stale`

**Status:** open

**Found by** a model that tested the core.

**How it shows** Each request to the bucket takes 1.5 s, and batches are saved. Under the lease alone, 30 to 43% of answers said `stale`, since a renewal took over 5 s. With [a read for each question](../freshness.md#a-read-for-each-question), no round can end in its 500 ms. `19374bec` said fresh, as it did on a resumed machine.

**Why it stays** Until the bucket answers, a live ledger and one that was resumed from before later batches are in the same state. So the answer can be quick or say fresh, but not both, and safety wins.

**Set aside** Letting the round wait for a slow anchor. Every proof would take seconds, and at 20,000 a second tens of thousands would be open at once.

**Test** `slow-anchor-makes-a-level-server-say-stale.py` in `testing/known/`, expected to fail.
