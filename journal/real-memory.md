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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Memory

A node sizes its tree to its share of the machine or control group. With less memory it reads its segments from disk and proves old roots more slowly, but gives the same answers.
At 300 million entries, the tree takes 21 GB of 64 GiB and 5 GB of 32 GiB, with the segments cached. In 16 GiB it takes 1.3 GB and reads the disk. A node logs `needed_mib` if a window of the largest batches cannot fit. Auditors have [their own sizes](../docs/auditor.md#memory-and-disk).
A proof server or auditor with a full disk follows until its changes fill its memory, and then waits for room.
If other programs take the page cache that it counted on, batches can take seconds, so lower `replica.store.memory_mib` on a shared machine.

Changes stay in memory until compaction rewrites their segment, once in `replica.store.fold_cycle_batches`. A shorter cycle leaves more page cache and makes a join quicker, but writes more to the disk.
A node shortens the cycle by itself, to as little as an eighth, when its heap and its cached segments near its memory, or when a ledger node's disk lacks room for a cycle of deltas. `tree_cycle_changes` shows that.

For batches of 500,000 at 300 million entries, give a ledger node 11 GB for its deltas, and a proof server 8 GB for `data/last-batches`, from which it restarts. Give relays an `archive.keep_bytes` of 12 GB, since the default then lasts only 85 s.

### Settings

- `replica.store.memory_mib` is what a node sizes itself to, by default its share of memory. It is no hard cap. Under 4,096, up to 512 of it are kept from the tree. Under 1,024, the tree gets half, and freed memory goes back at once, which slows batches. Under 128, the node warns that it may take more. A log's `needed_mib` is the tree's part.
- `replica.store.usual_batch` is the batch size for which a proof server keeps old hashes. Raising it makes proofs of old roots quicker, and the tree shallower.
- `replica.store.fold_cycle_batches` is the longest cycle of compaction, which bounds what a restart must replay.
- `replica.store.cache_from_records` is the size, in entries and uncompacted changes, from which a slice gets a cache to restart from. A very large value turns caches off.
- `replica.store.cache_up_to_batch` is the average of changes in a batch past which those caches are given up until the flood is over. Raising it makes a restart in a flood quicker, for more writes and disk.
- `archive.keep_bytes` is the size of a feed server's cache of deltas. It also holds at most 4,096 files, and shrinks to leave 512 MiB and 1,024 inodes free. A ledger node keeps, beyond that, what is not stored yet and what its restart needs. Older deltas come from the store, and `archive.unpack_bytes` is the memory for those that only blocks still hold. With 0 that is half of a relay's memory, or 1 GiB on a ledger node, and it is taken only while a reader wants such deltas.
- `replica.store.retained_versions` must be at least 100, except on an auditor, and `board.keep_batches` at least 200. The latest 100 roots need both.
- `past` rations a proof server's answers about batches before the latest 100. `pinned_requests_at_once` bounds their queue, and `past.cells_in_line` the cells that wait to be rebuilt. `spare_roots` more roots stay in memory, so that a request which was made just in time needs no rebuild.

### Sizing

| To get the most from a node | Why |
|---|---|
| Give it a whole machine, or a set of cores with `taskset` or a cpuset, and `machine.share = 1`. | A ledger node then keeps each hashing thread to one core, which saved 9 ms a root. A proof server gives each core its own connections. |
| Give a ledger node a disk of its own. | A root waits for the syncs of a majority. |
| End users' TLS in a proxy that keeps its connections, with `--behind-proxy`. | A handshake costs as much as six proofs. |
| Use Linux 6.12 or later. | Threads that answer requests can interrupt hashing sooner. |

Ledger nodes and proof servers keep freed memory for five minutes, while there is room. `MIMALLOC_PURGE_DELAY`, in milliseconds, changes that.
