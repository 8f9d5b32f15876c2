# The in-place engine

How it works is in [the manual](../crates/engine/src/lib.rs), and the figures that count are in [engine-performance.md](runs/engine.md).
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
and a batch took 17 to 20 ms against a floor of 5. [A second pass](#prefetches-were-being-dropped) took a sixth off a step, and the aim of twice the floor is still missed.

### Each stage beside its floor

Nanoseconds a change, after that pass: the median step of 780 changes, at 75 million entries and 2.2 records a bucket, with AVX-512.
The times are measured. The floors are worked out, at 14 ns a block and the 33 ns a page that a test of its own gave.

| Stage | Blocks | Pages | Floor | Took | In a step of 16 |
|---|---|---|---|---|---|
| Listing the lines to fetch, and waiting for the first group's | | | | 128 | 637 |
| Reading, checking and naming the records | 3 | | 45 | 217 | 341 |
| Resolving | | | | 88 | 110 |
| Hashing the buckets, while the next are fetched | 16 | 3 | 325 | 551 | 746 |
| Saving the old hashes | | | | 104 | 148 |
| Rehashing the tree, while the next paths are fetched | 21 | 3 | 395 | 421 | 773 |
| The step | 40 | 6 | 765 | 1,591 | 2,897 |

So half of a step is neither hashing nor page walks. A profile finds no line of it above 3%: it is decoding, copying and checking.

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
It is tested with threads on x86, and [under loom](#the-models).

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

## Prefetches were being dropped

At 300 million entries, 11% of a batch went to one load in the saving of old hashes, straight after the prefetches of those very lines.
A test of its own showed why. It asked for 12 lines on 2 pages for each of 128 changes, with vector work beside them. Nanoseconds a change:

| Pages are | Lines are asked for | Asking | Then reading |
|---|---|---|---|
| Not in the TLB | all at once | 64 | 18 |
| In the TLB | all at once | 6 | 152 |
| In the TLB | 32 at a time, between spells of work | about 5 | 21 |

A prefetch that must walk the page tables holds the processor up, and so paces the rest. Without that, the processor drops what it has no room for.
A cell's head and the bottom of its path share pages, so the tree's prefetches were mostly of the second kind.

Pacing alone then gained nothing in the engine, because the hint was for the second cache. With the hint for the first, it did. The test above shows no
difference between the hints, and I do not know why the engine does. One change undone at a time, batch by batch in one process, as for the stages above:

| Variant | Step of 780 | Step of 16 | Kept |
|---|---|---|---|
| All of it | 1,591 | 2,897 | |
| Lines asked for all at once | 1,816 | 2,929 | |
| The hint for the second cache | 1,954 | 3,400 | |
| Both, as it was | 1,921 | 3,438 | |
| Buckets planned by recursion, and not level by level | 1,638 | 2,982 | |
| Without a kernel of its own for one-block messages | 1,580 | 2,903 | that kernel was dropped |
| Groups of 64 cells | 1,642 | 2,894 | no |

In other runs, 24 and 32 lines a call were alike, and 16 or 48 worse. Real loads in place of prefetches were no better, and `prefetchw` was a fifth worse.

For proofs of old roots, a bitmap of the changed nodes in each undo record, to spare searching it, gave 10.2 and 11.3 µs against 10.4 and 10.9 without. It was dropped.
Such a proof is about seven rounds of cache misses that each wait for the last, and the bitmap made the rounds narrower but added one.

## Restarting an auditor

In 16 GiB the segments do not fit in the page cache, and a leap touches most pages of its slice. The leaps were short and came after all the slices had been opened,
so each read the whole ledger again. Restoring took 75 s open and 280 s blind. Now the deltas of the whole cycle are gathered first, and each slice leaps just after it is read.
[It now takes](runs/engine.md#restarts) 51 to 63 s, on other machines and with other traffic, so the gain is not measured by itself.

## A level too many for 32 GiB

A ledger node with 32 GiB took depth 27, which fitted on paper and held at two batches a second. Sent 1,500 batches back to back, its heap reached 17 to 18 GB, the benchmark's own rows included, beside 15 of segments.
Each miss in the map then read 8 MiB, the device's read-ahead. On one machine of 8 cores and 32 GiB, once each:

| Depth | Changes a second | To the header: p50, p99, worst | Heap at the end |
|---|---|---|---|
| 27 | 0.59 million | 25, 637, 2,374 ms | 18.0 GB |
| 26 | 1.46 million | 25, 41, 52 ms | 14.3 GB |

On another, three runs at depth 27 gave 0.29 to 0.33 million. So the depth now leaves room for the unfolded changes twice over, and that node takes 26.
The price is a slower whole batch, by about a sixth going by [the levels' gains](#decisions). At depth 27 it took 17 to 18 ms, and a streamed one 2.5. At 26, on two other machines, they took 23 and 3.1 to 3.6.
A node that never sees a flood would be better off at 27, and no setting gives it that but a `memory_mib` above what it has.

The cliff itself remains. `MADV_RANDOM` would make a miss cost one page, but Linux then ignores the use of those pages when it chooses what to evict. It was not tried.

## The models

Miri was not to be had, so both are loom models. The first drafts copied the protocols into the test, which checks the copy. Now the real code takes its atomics from
one small module, and the tests put loom's there. Two things went wrong on the way:

- With the writer's fences taken out, the model still passed. Loom remembers only the last access to a word, and the writer's own load hid the reader's. So the writer now reads a plain copy.
- It then failed with nothing taken out. Only one word of a hash was loom's, and the other three reached the reader without passing a fence.

The pool's model fails if either its release or its acquire is relaxed, and the store's if the writer's fences or the reader's are left out.
Neither covers the overlay's words or a resize, which only the tests with real threads do.

Reading the code afresh found one fault. A resize kept the asset list of the batch that asked for it. If that batch was undone and the next gave the
same index to another asset, a sound slice was reported as damaged, and repaired.

## Wrong guesses

- **That about 20 ms was the floor.** It was the limit of one design. The hashes alone take 3 to 5 ms.
- **That prefetching between calls to the kernel was worth nothing.** It had been tried with the wrong hint.
- **That mispredicted branches were the rest of the time.** Removing several a change gained nothing.
- **That the layout within a tile would matter.** Once a path lies on a few pages, which few does not.
- **That old proofs would be spent searching 100 records.** As much went to waiting for the hashes that were found, one after another.

## Left

- A bucket's records are copied three times between the segment and the kernel.
- The close of a streamed batch takes about 18 ms of CPU: 6.5 for the last step of each slice, 5.3 to sort and read back the rows, 3.5 for the digests, 1.7 to encode and 1.3 for the totals.
  A last step has some nine rows, so each level of the tree is one half-empty call. Stepping several slices together would fill the lanes.
- The index is a page of its own, about 4% of a change. Inside the tiles it would need two copies, since a fold replaces it.
