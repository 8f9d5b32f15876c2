# Node storage

The segments are still as chosen here, but the copy-on-write tree is gone. See [the in-place engine](in-place-engine.md).

## The problem

A batch of 50,000 changes replaces about 300,000 nodes, and the last 100 versions must stay provable.
A survey of other stores showed the two ways that this goes wrong. Stores that write nodes to disk wrote 76 to
629 MB a batch and missed the 500 ms cadence. A throwaway engine that kept them in memory needed 29 to
36 MB a version in a slab, and was twice as slow with `Arc`s. A hundred such versions are 3 GB, before the
tree itself, against a cap of 8 GiB for everything.

## Nodes hold their own hash

| Layout | Bytes a node | Reads for one changed node |
|---|---|---|
| Four children's hashes and references, as in the throwaway engine | 144 | the node, 3 cache lines |
| **Own hash and four references** | 48 | the node and three siblings, scattered |

The second copies a third as much for each version, and pays in scattered reads. Those reads depend on
nothing but the plan, so they are asked for while earlier nodes are being hashed. Measured at 30M entries
with buckets of up to 12, the tree with 100 versions takes 1.28 GB in all.

Nodes have no reference counts. A version lists the nodes that it replaced, and pruning moves that list,
whole, to the allocator. Readers hold an immutable window of versions, swapped atomically, so the oldest
window still held says what can be reused. The price is that a pin holds back every later list too, which
is why a snapshot piece holds only its file and no pin.

Slots are atomic words. On x86 that costs nothing but vector loads, and it leaves one `unsafe` expression
in the slab: a slot reused too early would be a wrong hash, which the checks above the engine catch, and
not undefined behaviour.

Fresh huge pages are slow to clear. While the window filled, that was a third of the process's CPU time in
one profile. The folding thread now touches a growing slab's next pages before a batch needs them, which left
under 4% on the threads that hash.

## Nodes are not written to disk

The cheapest way to write them was tried: append each batch's new nodes to the log, and never compact or read
them. At 30M entries a batch then wrote 18.2 MB against 5.0, and was durable 10 ms after its root against
0.1 ms, because nodes can only be written once they are hashed while the request is synced during the hashing.
All that it could buy is a faster restart, and rebuilding 300M entries takes 14 to 17 s.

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

Reading the code again found two more faults in the pacing, now both tested. A replay of 600 batches made a
whole cycle come due at once, just as the node rejoined. And a fold on a nearly full disk would have taken the
last free bytes from the log before it failed.

## Whole slices, not tiered runs

One slice of a 300M ledger on real files, scaled to 64 (`experiments/src/bin/tiered-runs.rs`). A run that holds
nothing of a bucket costs no read.

| Flush every | Runs at most | Written a batch | Reads a change | Disk an entry, at worst |
|---|---|---|---|---|
| **600 batches** | **1** | 25.0 MB | 1.00 | 50.0 B |
| 150 | 1 | 100.0 MB | 1.00 | 50.0 B |
| 150 | 4 | 26.9 MB | 1.56 | 53.7 B |
| 600 | 2 | 13.7 MB | 1.41 | 54.8 B |
| 600 | 4 | 8.0 MB | 2.25 | 64.3 B |

Tiers save writes or memory, and pay in reads. Out of memory, one read a change already takes most of the
500 ms, so there are none to spare. At 2 billion entries the choice changes: one run would write 167 MB a batch.

## Mapped in memory, explicit out of it

50,000 reads of 900 bytes from a 4 GiB file on 8 threads (`experiments/src/bin/reads.rs`), median of five, on a
very busy Zen 5 machine, so read the ratios and not the times.

| Way | Cached | Not cached |
|---|---|---|
| Mapped | **7 ms** | 1,418 ms |
| `pread` | 20 ms | 922 ms |
| `fadvise` for all, then mapped | 25 ms | 417 ms |
| `fadvise` for all, then `pread` | 42 ms | **369 ms** |
| `io_uring` | 124 ms | 417 ms |
| `io_uring`, direct, 4 KiB | 672 ms | 470 ms |

Any deep queue reaches the disk's limit, so `io_uring` would add a dependency and `unsafe` code for nothing. No
one way is good at both, so a segment picks by comparing the ledger's size with the memory setting.

A second run, on a Zen 5 machine whose disk gave about 95,000 reads a second, had the same order: 520 ms with `fadvise`
and `pread`, 675 ms with `io_uring`, and 763 ms with direct reads of 512-byte sectors, although those moved half the bytes.
The disk counts requests. So the only way to be faster is to leave more memory to the page cache.

## A budget that counts the window

`memory_mib` first gave the tree a fifth and unfolded changes a quarter, and retained versions came on top. By
the present estimate, 100 versions of 100,000 changes take 3.4 GB even with large buckets, so the setting was not a budget.

Now each candidate tree is priced with its window, and the finest that fits is taken. Below the default, the
candidates have a capacity of twice the mean bucket at one depth. The old rule gave a capacity that could fall anywhere in a wave
of splits, so it had to price the worst case, three times the best, and gave a 4 GiB auditor buckets of about 70 records where 18 fit.

Refusing to start when the window cannot fit was considered. A trial cluster on a laptop would then never start, for the
sake of batches that it will not see. So the node shrinks what it can and logs the figure.

The first test against real use failed at once, with 36 MiB of a budget of 36. The estimate had half a cycle's changes
waiting, but a fold fixes its target when it starts and frees nothing until it ends. With 8 slices that is up to half as much again.

Under a real cap, a node of 300M entries in 8 GiB had 4.4 GB of its own and an auditor in 4 GiB had 3.1 GB. Nearly half of the CPU
time was then the kernel's locks, with eight threads feeding one virtual disk queue.

## A bad sector under a map

A mapped page that the disk cannot read ends the process with `SIGBUS`. Reading every bucket with `pread` would avoid
that, for 110 ms of CPU a batch against 20. Locking the maps in memory needs a privilege. A handler that maps a page of zeros over the
fault costs nothing, and turns the sector into a failed checksum, which already leads to a repair. It has one
trap: a page can turn to zeros between its check and its use. So buckets are now copied first and checked afterwards, and passes
over whole blocks use `pread`.

## What the tests found

The property tests passed 1,500 seeds each at the first run. The bit-flip test found one fault. A reference
to an empty subtree is a kind and a slot. The scrub read only the kind, and proofs compared the whole word,
so a flipped slot bit gave a proof with one sibling too many in a tree that the scrub called sound. Applying
a batch would also have freed that slot, which belonged to a live node. Emptiness is now read from the kind
alone, and references cannot be compared.
