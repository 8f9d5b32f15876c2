# Once uploads lag, every ledger node sends every batch, and the store's queue never drains

**Status:** fixed, with [a like fault](queue-for-the-store-never-drains.md)

**Found by** a model that tested peak loads.

**Trigger** Full load, with ledger nodes sharing the 120 Mbit/s that `docs/performance.md` gives, and a 20 s outage of the store. In one run the first packing sufficed, with no fault. MinIO is behind nginx. Bare MinIO passes, probably because a read waits there for a write under way.

**How it shows** 42 waiting batches become 241 in two minutes. The line stays full, with 43 MB sent for each stored batch of 2.5 MB. Three nodes fail too. At 250 Mbit/s it drained.

**Cause** Turns last 250 and 500 ms, however long an upload takes (`crates/ledger/src/storing/uploader.rs`). So all nodes find the object absent and write it, which slows each further. Each doubles to 32 uploads, those miss their fixed deadline (`crates/objects/src/bucket.rs`), and one failure drops all the rest.

**The right result** It drains, as with one ledger node in 20 s.

**Test** `testing/known/peak/queue-for-the-store-grows-on-after-an-outage.py` at `7a53e275`. With the fix, in one run, the queue was empty 20 s after the outage, and had at most 2 batches at each look in the next 100 s. The control was right too.
