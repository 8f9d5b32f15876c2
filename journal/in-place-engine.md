# The in-place engine

How it works is in [the manual](../docs/engine.md), and the figures that count are in [engine-performance.md](../docs/engine-performance.md).
Those here were for steering. Unless it says otherwise they are from a shared, heavily loaded Zen 5 virtual machine.

## The problem

The copy-on-write tree took 24 ms for 50,000 changes at 300 million entries, and [I had taken about 20 for the floor](rehashing.md). But a fifth of that time was hashing.
A change touched 22 pages and 37 cache lines, since every version's nodes lay wherever a slot was free. A throwaway engine with fixed
addresses took 7 ms. And keeping 100 versions provable had grown three mechanisms: whole versions, outlines, and roots on disk.

## The roofline

For one change in a uniform batch of 50,000 at 300 million entries. These are worked out, not counted. On 8 busy cores a block
of SHA-256 costs about 14 ns, and a page that misses the TLB about 45. Further lines of that page cost about 7 each.

| Cells at depth | Records rehashed | Inner nodes | Blocks | Lines | Pages | Hashing | With the pages |
|---|---|---|---|---|---|---|---|
| Every hash kept: the floor | 1 | 14 | 32 | | | 2.8 ms | |
| 28 | 2.1 | 15 | 39 | 20 | 6 | 3.4 ms | 5.1 ms |
| 27 | 3.2 | 16 | 46 | 20 | 6 | 4.0 ms | 5.7 ms |
| 26 | 5.5 | 19 | 61 | 21 | 6 | 5.3 ms | 7.0 ms |
| 24 | 19 | 36 | 149 | 30 | 5 | 13 ms | one disk read a change |

The pages are one of the index, one of the segment, and about two in each of the two lowest tiers of tiles.

A step at depth 28 measured 1,050 ns a change, which would be 6.6 ms on 8 cores: 505 to fetch, resolve and hash the buckets, and 525 to save and
rehash the tree. That is the lower quartile over slices, to leave out the neighbours' noise. On a quiet machine without AVX-512, the median was 2,250,
and a batch took 17 to 20 ms against a floor of 5. So the engine misses the aim of twice its hashing floor, narrowly on the first and widely on the second.

## Decisions

**One bottom.** In the throwaway engine, keeping every hash took 6.7 ms and buckets at depth 27 took 7.9. But that bottom holds the records in memory,
in blocks that grow and move, so it would be a second engine beside the one that small machines need. Depth 28 takes as much memory, and only changes a number. It was not built.
Each level doubles the tree for less: with 4.5, 2.2 and 1.1 records a bucket, a batch took 71, 60 and 57 ms of CPU (150 million entries, three processes side by side).
Without AVX-512 the last level gained about 3%.

**New entries, old hashes.** The plan was to keep each batch's old entries. But a segment may not pass the window, or a restart would lose
roots, so the overlay already has every change in it. Numbering the changes makes a version one number, and old entries cost nothing more.

**Levels, not outlines.** Since any version's records can be read, old hashes are only a cache. So how many levels a version keeps is one number,
which follows from its share of the memory. With none it is still right. At a million entries, batches of 50,000 and `memory_mib = 780`, where roots on disk took
20 ms, a proof at a random one of the 100 roots takes 0.14 ms.

**Spill the overlay, do not fold past the window.** Folding ahead needed a second segment, a trail of changes, and another way to prove.
A spilled chunk is just read from elsewhere. The price falls on batches: with 100 batches of 100,000 on 3 million entries in 400 MiB,
a change read the spill file five times, and a batch took 136 ms. Where the spill is not in the page cache either, those are disk reads. That was not measured.

**No lock.** A read-write lock would have been shorter. But the scrub runs at the lowest priority, and on a busy machine it would be descheduled
while it held the lock. The tree is atomic words instead, so a mistake in the protocol could give a wrong hash and never undefined behaviour.
It is tested with threads on x86, and has no model.

**Pins hold nothing.** To keep a version that has left the window, a pin would have to hold every later record, and any tree that was since resized.
Its only user already refused such versions, and a slow reader can no longer grow the process.

**Resize by opening again.** Splitting cells in place needs two depths at once in the tree, the index, the chains and the undo records, and chains cannot be merged to shrink.
Opening the segment and replaying needs none of that, and checks every version's hash on the way. For a slice of 5 million entries it took 1.5 s in the
background, and the batch that took the new tree over needed 2.6 ms, against a usual 0.7.

**Crowds are apart.** Tiles that nest would have handled crafted paths and growth in one way, but with pointers, freeing, and undo records keyed by whole paths, all on
the usual path. A trie beside the tree costs that path one test for emptiness. At first only the count made a crowd, but 128 pairs that share 255 bits would then cost 30,000 hashes at every touch.

## What each change gained

Variants of the step ran in one process, on different slices, so that they shared the noise. Nanoseconds a change: the first three rows at 300 million entries, the rest at 38 to 75 million.

| Change | Without | With | Kept |
|---|---|---|---|
| Prefetching a group's paths before saving them | 1,310 | 1,050 | yes |
| Fetching 128 buckets at a time, against 32; 64; 256 | 1,125; 1,075; 1,060 | 1,050 | yes |
| No undo record, as if discarding rehashed | 1,050 | 990 | no: the scrub and readers would need a second mode, for 6% |
| Upper tiles aligned to pages | 915 | 912 | no |
| That, with bottom tiles of three levels in 512 bytes | 915 | 910 | no |
| Prefetching the next group between calls to the kernel | 858 | 848 | no |
| Flat loops with no branch on a bucket's size, in fetch and resolve alone (two processes side by side) | 466 | 459 | no |

| Elsewhere, two processes side by side | Without | With |
|---|---|---|
| A proof at a random one of 100 roots, 38 million entries: correcting the first guess in each undo record | 20.2 µs | 15.8 µs |
| The same: finding all the old hashes first, and then reading them together (under more load) | 22.6 µs | 16.1 µs |
| Folding 420,000 changes into 4.2 million records: copying the bytes between changed cells | 350 to 450 ms | 190 to 290 ms |
| Folding 1.8 million: the same | 830 to 960 ms | 760 to 1,070 ms |
| Folding 1.8 million: sorting them in piles | 760 to 1,070 ms | 700 to 1,090 ms |

The piles stayed because they halve a fold's memory. Over half of those last times is the kernel clearing pages for a new file, which steady folding avoids.

## Wrong guesses

- **That mispredicted branches were the rest of the time.** Removing several a change gained nothing.
- **That the layout within a tile would matter.** Once a path lies on a few pages, which few does not.
- **That old proofs would be spent searching 100 records.** As much went to waiting for the hashes that were found, one after another.

## Left

- One thread folds. At 5 million changes a second it has 200 ns for each, and under load it took about 240.
- A proof looks at every later version's record. A bitmap of prefixes for each 16 versions would skip most, for about a quarter of its time.
- The index is a page of its own, about 4% of a change. Inside the tiles it would need two copies, since a fold replaces it.
