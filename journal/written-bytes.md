# What a change costs a ledger node and a proof server

## The problem

The aims were 3 µs of CPU and 150 written bytes for a change at any size, with restarts still in 5 and 6 s. The engine took 4.3 to 5.6 µs and 290 to 445 bytes, and 1,300 at 2.5 billion entries.
At full size, ledger nodes and proof servers held a million changes a second. What gave way first was the disk's room: restart caches took 8.2 GB after 700,000 a second, and left 1.2 GB free.

## Where the bytes go

These are worked out, for 300 million entries. The sums agree with the 445 and 318 that were measured.

| Bytes a change | 50,000 a batch, in a cycle of 60 million | 500,000, in one of 140 million |
|---|---|---|
| The delta, in the feed's cache or in `last-batches` | 50 | 50 |
| Segments | 250 | 107 |
| The cache's cells, once a cycle | 46 | 20 |
| Its entries: a record and a cell's hash | 90 | 90 |
| The window's entries again, when a cache is begun afresh | 8 | 32 |
| In all | 444 | 299 |

**150 bytes and a restart in 5 s exclude each other in 32 GiB.** The delta takes 50. The other 100 allow the segments one rewrite for every 150 million changes, and nothing for hashes.
A start must then hash 300 million records, at 7 blocks each, and lay 75 million changes over them. At 25 ns a block that is over 50 s of CPU before any work but hashing.

So each load gets the one that it needs. At the usual load, 444 bytes are 44 MB/s, and the restart counts. In a flood the cache doubles the writes and the disk's use, and is too large to read in 5 s anyway.

## The changes

Each run is a sixteenth of the full size in entries, batch and memory, on two cores of a busy Xeon with AVX-512. Old and new ran side by side, changed cores between runs, and gave the same roots.

```sh
bench-engine --entries 18750000 --layer ledger --threads 2 --memory-mib 2000 --changes 31250 --warm-up 380 --interval-ms 150 \
  --runs whole:280,restart --store '{"usual_batch":6250,"largest_batch":31250,"cache_up_to_batch":12500}'
```

| In a flood | µs a change | Bytes a change | Segments and caches, in MB | A restart, in s |
|---|---|---|---|---|
| Before | 4.86, 4.69, 4.73, 4.95 | 318 | 1,910 to 1,926 | 2.4, 2.0, 2.3, 2.5 |
| Fewer paths hashed | 4.55 | 317 | 1,919 | 2.9 |
| **That, and no caches** | 4.27, 4.21, 4.42 | **156** | **952** | **12.7, 11.7, 12.5** |

**Caches are given up while batches average over 200,000 changes,** and come back under 150,000. No batch that the default `max-rows` allows gets there.
The price is a restart in a flood that takes five times as long: by scaling, about 50 s on 8 cores at full size, where it was 9. Catching up comes on top of either.
The disk won, because a full one stops roots on every node at once, and a slow restart takes out one. `cache_up_to_batch` chooses otherwise.

**Fewer paths are hashed.** A change nearly always replaces a record, which its tag finds. So a fetch no longer hashes the records that later changes replaced, and a compaction hashes only the buckets with an insert.
With 25,000 changes a batch and a cycle of a fifth of the entries, the two together took 4.15, 4.42 and 4.71 µs to 4.12, 4.23 and 4.49. That is too little to tell them apart here.

**A cycle grows with the ledger.** It was at most 134 million changes, and may now be half the entries if memory allows. At 2.5 billion and 500,000 a batch, the memory that is set aside for 600 batches then sets the pace, which by arithmetic is about 470 bytes for 1,300.
That was not run. At the usual load the bytes are as before, 457 in the runs above, and they still grow with the ledger.

## Records in place

The prototype is `experiments/engines-in-memory.patch`. Beside the open engine of `76499c28` it took 2,980 ns a change against 4,610, and about 100 bytes against 367. It has no readers, undoing or restart.

It was not made the product, because its records are in the process's own memory and die with it. Each start would read 22 GB of segments and logs that the page cache has no room for, and hash them all.
Auditors start that way, and at full size that takes 27 to 33 s on 4 cores. Today's engine starts in seconds because the page cache *is* its records. And it must stay for trees that do not fit.
Records in a memory file that outlives the process would cure a kill, but not a power cut, and a crash in mid-step would outlive the restart too.

## Where the time goes

These are samples of `perf`, with 37.5 million entries, 4.5 to a bucket, and batches of 50,000. The Xeon had AVX-512, and other work on every core.

| Whole batches, 4.5 µs a change | Share |
|---|---|
| SHA-256 kernels, about 70 blocks | 39% |
| Fetching buckets, and resolving | 10% |
| Padding messages, planning subtrees and moving hashes | 12% |
| Copying and clearing memory | 4% |
| Compaction and caches, with their hashing | 11% |
| The rest, with no function over 2% | 24% |

Only fewer records in a bucket would change much, and a level more takes 5.4 GB. **3 µs is missed,** and no one function stands in the way.

| A streamed close, 13.5 ms of CPU | ms |
|---|---|
| Digests of the two deltas and the rows, which are at their floor | 4.6 |
| The last step of each slice, with about nine rows | 3.8 |
| Merging the last rows into the drafts, which are cold | 3.2 |
| Totals | 0.8 |
| The rest | 1.1 |

At full size on 8 cores that close takes 2.1 ms, against a floor of about 0.6. It was not improved.

## What was left out

- **Having the restart cache share its records with the feed's.** That saves 54 bytes of 444, and has a start read every delta since the oldest segment.
- **Merging a draft where it lies,** in place of copying it. By the samples it would spare about 1 ms of the 13.5, and leave spare room in every delta that the feed holds. It was later timed, and [gained nothing](a-whole-batch.md#tried-and-left-out).
- **Larger steps early in a batch.** They fill the lanes, but a close that comes sooner than the last one did would find thousands of rows waiting. They are now taken [only after a large batch](real-memory.md).

## Next, in order

1. Make a start without caches quicker, since floods now have one. It hashes each segment, and then hashes most buckets again for the changes. `Stored::read` would do both in one pass.
   A proof server now [has the deltas on its own disk](real-memory.md#restarts).
2. Take the rows' digest off the close. It is 30% of the digests and of the drafts, about 2.3 ms of the 13.5. Only the ledger reads it, so a sum of keyed hashes could be kept up as rows come.
   But headers hold it, so all nodes must change at one batch, and a retry of an older batch needs the old one.
3. Step several slices together. A streamed change takes 5.6 µs where a whole batch's takes about 3.9, since steps of 16 rows leave lanes empty and rehash the top of the tree each time.
4. Outside a flood, a proof server still writes each record twice, in its cache and in `last-batches`. Neither can stand in for the other as it is. A cache has no signed table, is absent from small slices, and ends at a compaction
   whatever the store has. `last-batches` may skip a batch rather than hold up replay, and is shorter than a cycle.
5. Not done: a tree of four times the memory, where a step asks for all its buckets at once, and a run against the newest QMDB.
