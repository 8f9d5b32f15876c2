# An emptied ledger node downloads the tree for ever

**Status:** fixed

**Found by** a model that tested the system's edges.

**How it showed** On a line of 18 Mbit/s, a node had been sent 426 MB of a tree of 100 MB, and was still `joining`.

**Cause** It asked only caches for the deltas after its pieces. They had dropped those by the time that the last piece came, and so again after each new download.

**Fix** [Those deltas come from the store](../nodes-that-are-behind.md#deltas-after-a-download), for ledger nodes and workers. They and proof servers wait for the store as long as the pieces took, and each round that ends in new pieces is logged.

**Cost** While the store is away, a node that needs such a delta waits that long before it fetches anew.

**Test** `crates/replica/tests/replica/ledger.rs`: `the_deltas_of_fetched_pieces_come_from_the_store_and_no_older_ones`.
