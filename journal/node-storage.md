# Node storage

## The problem

A batch of 50,000 changes replaces about 300,000 nodes, and the last 100 versions must stay provable.
The design's survey showed the two ways that this goes wrong. Stores that write nodes to disk wrote 76 to
629 MB a batch and missed the 500 ms cadence. A throwaway engine that kept them in memory needed 29 to
36 MB a version in a slab, and was twice as slow with `Arc`s. A hundred such versions are 3 GB, before the
tree itself, against a cap of 8 GiB for everything.

## Nodes hold their own hash

| Layout | Bytes a node | Reads for one changed node |
|---|---|---|
| Four children's hashes and references, as in the throwaway engine | 144 | the node, 3 cache lines |
| **Own hash and four references** | 48 | the node and three siblings, scattered |

The second copies a third as much for each version, and pays in scattered reads. Those reads depend on
nothing but the plan, so they are asked for while earlier nodes are being hashed. Measured at 30M entries:
the tree with 100 versions takes 1.28 GB in all.

Nodes have no reference counts. A version lists the nodes that it replaced, and pruning moves that list,
whole, to the allocator. Readers hold an immutable window of versions, swapped atomically, so the oldest
window still held says what can be reused. The price is that a pin holds back every later list too, which
is why a snapshot piece holds only its file and no pin.

Slots are atomic words. On x86 that costs nothing but vector loads, and it leaves one `unsafe` expression
in the slab: a slot reused too early would be a wrong hash, which the checks above the engine catch, and
not undefined behaviour.

## Recent changes expire without being visited

Changes wait in memory until folding writes them into a segment. Three shapes were considered:

- **A sorted array for each batch.** Reading one bucket would search up to 700 arrays.
- **A copied list for each bucket.** One read, but after a fold every list must be found and trimmed,
  which changes nodes that readers share.
- **A chain for each bucket, whose links carry a batch number.** A link at or before the segment's batch
  reads as "see the segment". A fold swaps one pointer and hands back the slots of whole batches.

The chain won. Its weakness is a busy entry, whose chain would grow by one with every batch, so a bucket
whose chain is half as long again as its contents is written afresh.

## Checksums for a bucket, not a block

Everything read from disk is checked, and a bucket is about 250 bytes. Checking the 51 KB block around it
would cost more than the rest of the batch, and a stored checksum for each bucket would tie the file to
one bucket depth. So the file has only block checksums, and opening it builds an index with the running
sum of a checksum of each record. Any run of buckets is then checked by one subtraction. The file costs
50.004 bytes an entry.

## The pace of folding

Rewriting 15 GB within 30 MB a batch, of which the log and the archive take 5, needs a cycle of 600
batches. At first a smaller ledger folded sooner, once three fifths of it could have changed, to save
memory. With 35 nodes of 20M entries on one disk, that made each blind auditor write 10 MiB/s, and the
ledger's syncs queued behind them for 175 ms.

Looking for memory to trade showed a mistake. Slices fold in turn, so on average half a cycle's changes
are waiting. But each slice had its own slab, which stayed at its peak: 1.4 GB at 30M entries, the whole
cycle. The slices now share one slab, and the saving pays for the full 600 batches from 20M entries up.

## What the tests found

The property tests passed 1,500 seeds each at the first run. The bit-flip test found one fault. A reference
to an empty subtree is a kind and a slot. The scrub read only the kind, and proofs compared the whole word,
so a flipped slot bit gave a proof with one sibling too many in a tree that the scrub called sound. Applying
a batch would also have freed that slot, which belonged to a live node. Emptiness is now read from the kind
alone, and references cannot be compared.
