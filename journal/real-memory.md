# Holding a flood to the memory that a node really has

**The heap now stays under its ceiling, but a million changes a second is still not shown to last.** At full size nothing was pushed out of the page cache in the minutes that were run. The cores gave way instead.

## The problem

At [a million changes a second](where-the-time-goes-57a9a0c1.md), heaps reached 16.8 GiB where 13.5 was planned. Segments then came back a fault at a time, and no node recovered.

## What held the rest

These are read from the code, for 300 million entries. No heap profile was taken, so only the totals below are measured.

| Owner | GB | Why the plan missed it |
|---|--:|---|
| The overlay's chunks | About 1 | 128 KiB and a header of 16 bytes fell in the allocator's class of 160 KiB. The plan allowed an eighth more. |
| Packing, on a ledger node that keeps the store | Up to 3.4 | It has a tenth of the memory, on top of the tree's share. |
| Uploads, and the archive's backlog | Up to 0.8 | Likewise. |
| Old hashes, on a proof server | About 0.4 | Size classes again. |
| Freed memory, and each thread's pages | Not known | It is kept for five minutes. |

Each queue already had a limit. Their sum had none.

## The decision

Counting every owner would be wrong again at the next change. So upkeep reads `RssAnon`, and gives the changes that wait for compaction whatever the rest leaves of 29/32 of the memory, less the segments.
The cycle follows, down to an eighth of the plan. Past 30/32 a follower's replay waits for compaction. A ledger node's cycle also fits the room for its deltas, where it once ran in bursts at half of that.

`SCALE=4 bench/cluster/flood.sh` has a quarter of the entries and memory, a million changes a second and 10,000 proofs. It ran once for each build, on an idle EPYC of 32 cores without AVX-512, with files in memory. The ceiling is 3,674 MiB.

| | Heap, median; most | µs a change | Bytes a change | Changes a second |
|---|--:|--:|--:|--:|
| Ledger node at `f48cf11d` | 5,589; 5,606 | 5.75 | 363 | 1,000,000 |
| At `8db6eab3` | 3,640; 4,148 | 5.82 | 945 | 1,000,000 |
| Proof server at `f48cf11d` | 4,779; 4,779 | 8.17 | 199 | 867,000 |
| At `8db6eab3` | 3,617; 3,673 | 7.98 | 320 | 892,000 |

The price is in writes, and is larger at this scale, where fixed costs weigh four times as much. That ledger node also packed, and its bytes include the store's.
At full size, with keeper nodes, `8db6eab3` had heaps of 13.0 to 13.6 GiB, under 100 major faults a second, and cycles of 89 and 111 million changes.

## What went wrong

- **Returning freed memory split huge pages.** It first ran every 2 s from an eighth below the ceiling. At full size a proof server's huge pages fell from 6.4 GB to 2.2, with 15,750 splits against 683 failed faults.
  Now it runs only past the ceiling, and room is left for the allocator's reserve. That was not timed.
- **Larger steps showed no gain.** A slice now takes at most about 48 a batch. In the run above that made them 40 rows, about what a backlog gives anyway. At full size they have 163, which was not timed alone.

## A proof server's cores

It was behind in both runs above, and made 650,000 to 750,000 a second at full size. Replay took 5.8 to 6.3 µs, since its buckets held 9 records to leave room for old hashes. Proofs took 1.5 to 2.4 cores, since one at an old root hashed 570 records.

It now takes buckets of 4.5 where large batches are allowed, and one level less of old hashes. An old proof takes from the tree every cell that has not changed since, which is 70% on average.
By arithmetic a change needs about 45 blocks for 76, an old proof 2,900 for 4,000, and the cycle falls to 60 million changes. **Neither was timed.**

## A proof server's memory

[With those changes](where-the-time-goes-9cda93d5.md#c-floods) a proof server was level for 100 s, until its cycle fell to 30 million changes. That is 500 bytes written for each. These are MiB of 31,400, by the code but for the old hashes.

| Owner | Before | Now |
|---|--:|--:|
| Segments, in the page cache | 14,300 | 14,300 |
| Left to the kernel: 3/32 | 2,950 | 2,950 |
| The tree and its index, with buckets of 4.5 | 5,120 | 5,120 |
| The changes of 117 batches of 500,000 | 3,570 | 3,570 |
| Their old hashes, down to 12 levels | 2,050 | 1,250 |
| The rest, by subtraction: staged batches, deltas, compactions, connections and the allocator's reserve | 2,200 | 2,200 |
| Changes that wait for compaction | 1,200 | 2,000 |
| So the cycle, in millions of changes. The plan is 60 | 30 | 50 |

A batch this large changes nearly every node of those 12 levels, and levels 9 to 11 are 44% of them. They are now left out as a *gap*, and a proof hashes them again from 16 nodes of level 12.
The old hashes were counted on one slice of 4.7 million entries, times 64. It had buckets of 9, and ran three times on each build in turn, on a busy Xeon.

| µs for a proof and its check | Newest root | 2 back | 50 back | 99 back |
|---|---|---|---|---|
| Before | 10; 15; 20 | 38; 55; 65 | 201; 277; 276 | 304; 364; 352 |
| With the gap | 14; 14; 14 | 59; 57; 56 | 209; 251; 219 | 332; 347; 266 |

So its cost is lost in the noise. **It has not run at full size, and a cycle of 50 million may not be enough.** Key ranges halve all but the rest.

| Not chosen | MiB | Why not |
|---|--:|---|
| Buckets of 9 | 2,560 | The cores gave way, as above. |
| Old hashes down to 11 levels, with no gap | 1,050 | Every proof but of the newest root would hash twice as much. |
| Cutting down staged batches' old hashes | Up to 900 | Each of up to eight holds 140 MiB while a sync is slow. Undoing and the saver read them whole, and nothing shows that so many were staged. |
| Half of the spare roots | 320 | They are for requests that were made just in time. `spare_roots` sets them. |

## Restarts

- **A proof server replays its own `last-batches`,** which in a flood go back to its oldest segment if the disk has room. In the runs above its restore took 10.1 s for 14.3. It was level only after the load, in both, since it was too slow anyway.
- **A relay fetched large batches from the store one at a time.** That may be why a restarted server replayed 640,000 a second. It now fetches three ahead.
- **A restore began again** whenever such a batch took 3 s. That patience now grows with the delta.
- **A killed ledger node fetched 37 batches.** A start sets `stored` back to the last block, and the archive then fetched every later delta that it had dropped. Packing was 100 s behind. The cause was read from the code, and not from that run's log.
- **Leaping to the head** by merged replay was not built. It needs plain deltas, at 50 bytes for 20, so on links of 140 MB/s it would be no quicker.

## What stands in the way

- **3 µs.** On a ledger node SHA-256 is 31% of 5.8 µs, and no other function is over 6%. At full size one took 5.3 µs, and made 850,000 to 970,000 a second on 4 to 5 of its 8 cores. Why the rest were idle was not found. Its close took 124 ms.
- **150 bytes.** A change costs its delta of 50, and 15 GB divided by the cycle. A ledger node also writes each row twice in its log, which it wipes. So 150 needs a cycle of over 200 million changes, and memory allows 140 at best. With 8 GB for deltas it is about 90.

## Next, in order

1. Time the proof server's two changes and the huge pages at full size, and find the highest rate that lasts.
2. Find what a ledger node waits for in a flood. Overlapping one batch's close with the next one's rows is the first guess.
3. Give the overlay and old hashes huge pages of their own, so that nothing returned can split them.
4. Read a segment that has been pushed out by `pread`. That cliff remains if another process takes the memory.
