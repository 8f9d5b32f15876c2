# Auditors in a flood

## The problem

At [a million changes a second on 300 million entries](where-the-time-goes-57a9a0c1.md#c-a-million-changes-a-second), auditors of 4 cores, 16 GiB and 24 GB of disk failed in three ways.
The kernel killed both open ones, at 15.2 GiB of heap. Two blind ones logged "no storage space" and fell 50 s behind. And none replayed more than a million a second, though over a core stood idle.
A killed one took 35 s to be level at the usual rate, against a target of 30.

`bench/cluster/flooded_auditor.sh` has one auditor catch up on batches of 500,000. What a process holds beside its leaves follows the batches and not the ledger, so 10 million entries show it.
Figures marked *busy* are from a virtual Xeon whose 32 cores had a load of 60 to 110. Their rates swing by a third between runs, and their CPU times by a tenth.

## Receiving and replay took turns

A slice of over 256 KiB had its digest checked by a job on the compute threads, and its stream read nothing meanwhile. A pool takes the turns of a loop before any job, and replay is such a loop.
So the next slice was not checked until replay ran dry, and replay then got one or two slices. At the usual load a slice has 50 KB and is checked in place, which is why nothing showed.
Slices of up to 1 MiB are now checked in place too.

| Catching up on 4 cores, busy | Changes a second | µs a change | Cores in use |
|---|--:|--:|--:|
| Open, before | 766,000 | 2.38 | 1.8 |
| Open, after, in two runs | 1,254,000 and 740,000 | 2.26 and 2.43 | 2.8 and 1.8 |
| Blind, before | 816,000 | 1.99 | 1.6 |
| Blind, after | 1,553,000 | 1.81 | 2.8 |

The runs after had the other changes below too, which should do little at this size. The slow one shared its cores with a compiler. Buckets here hold 5 entries, where they hold 18 at full size.

## What held the memory

Leaves could take eleven twelfths of 16,000 MiB, and the system takes about 400 more. That left 930 MiB. These are the bounds of the rest, by the code, for batches of 500,000:

| MiB | Before | Now |
|---|---|---|
| What undoes the staged batches, at 96 bytes a change | 8 batches, while a sync is slow: 366 | Only the one being replayed: 46 |
| Their runs | 8 batches: 190 open, 244 blind | Counted with the next |
| Runs that wait for their logs | 500, and more while a log was refused | 166, or 83 once the heap is past 15,000, and one batch |
| An open auditor's batches that wait for `last-batches/`, mostly the same bytes | 256 | The same |
| A restore's stride, held twice | 500 | 125 |
| Finer trees for some slices, from whatever was left | 330 open | None past seven eighths, unless buckets would hold over 20 |
| Freed memory that the allocator keeps | About 240, measured | Given back once the heap is past 15,000 |

A disk that is busy with merges makes syncs slow, so the first three filled together. Before each batch the follower now waits until staged and waiting runs are within one count of bytes.
Compute threads no longer append, and so never wait for a merge's lock. On machines under 12 GiB the plan also leaves 2 KiB for each change of the largest batch.

It shows only with a slow disk. These are an open auditor with about 660 MiB of leaves, once each. The slow disk is `bench/cluster/slow_disk.c`, with a second for each sync and 100 MB a second for writes.

| MiB of heap above the leaves | Before | With the count of bytes |
|---|--:|--:|
| A quick disk | 600 | 620 |
| The slow disk | **1,440** | 750 |

On that disk it replays 380,000 changes a second where it replayed 600,000, because it now waits for the disk. The ceiling at 15,000 does not act at this size.

| The allocator keeps freed memory, busy, open | Heap, MiB | µs a change |
|---|--:|--:|
| 15 s, as it does | 1,266 | 2.43 |
| 1 s | 1,192 | 2.46 |
| Not at all | 1,031 | 2.68 |

So it keeps its 15 s, and pays for fresh pages only when the kernel's count says that it must.

## The disk

The logs were sized by the disk's free room already. The fault was in what happened once they had used it up. A refused append counted as a failing disk, so the upkeep rested between steps, and a step merged one slice where it had merged two.
Merging slowed just when it was behind. Now logs leave room for three segments, a refusal is no failure while a merge can give room back, and steps follow without a rest. Batches wait for the merges, by the count of bytes above.

With 19.2 GB of segments in 24, a log is merged at about a third of its segment's length. So a blind change is written four times and read as often, which is 256 MB a second each way at a million.
Logging only the 64 bits that place an entry would make that three times. It was not tried, since the merge would no longer count whole paths.

## The start

A start read 19 GB through the page cache while it asked for 14 GB of huge pages. Once the cache had filled the memory, the kernel had to clear and compact for each one.
On the full-size machines a blind start took longer than an open one, which hashes a third more and reads less. So I blamed the kernel.
Files that the cache cannot keep are now dropped from it behind the reader, at a start and in a merge. The run below suggests that this was right for the blind form only.

## At full size

Six auditors ran with the first changes above, but without the ceiling at 15,000 and the shorter strides. The flood lasted two minutes, and the ledger made 850,000 to 970,000 changes a second.

| | Blind, four machines | Open, two |
|---|---|---|
| Most heap, MiB | About 15,100, with 330 left to the system | About 14,900 |
| Killed; "no storage space" | None; none | None; none |
| µs a change, over the flood | 3.1, 3.4, 3.8 and 4.0 | 3.3 and 3.8 |
| Start in s, twice with earlier builds | 37 to 51; 49 to 55 | 37 and 41; 39 and 50 |
| Start in s, with this one | 27, 31, 35 and 35 | 45 and 49 |

**The targets are missed: 1.4 million a second blind, and a start in 30 s.** By those CPU times four cores give 1.0 to 1.3 million in either form, and no auditor held that.
Auditors replayed 320,000 to 780,000 a second, because their streams kept changing source and throwing bytes away. The one that changed least did best, and the stalls that I looked at had memory and disk to spare.
A start keeps 3.8 cores busy throughout. The same code took 2.3 and 2.8 µs on the last run's machines, so hosts differ by more than these changes gain.

A late round had five merges, and took half of the cores for four seconds. It now comes at half the excess, and the logs get seven eighths of their room. Neither has been timed.

## Where a start's time goes

[Later starts](where-the-time-goes-9cda93d5.md#b-faults-in-turn) hashed for 46 and 49 s on four cores, which is 610 to 650 ns an entry. An entry needs 2.44 nodes, and in the open form two blocks more.
These are ns an entry, for one slice of 4.7 million with no log and its file in memory, on a busy Xeon.

| | Blind | Open |
|---|--:|--:|
| With AVX-512: its SHA-256 alone, and the whole | 90 of 250 | 135 of 320 |
| With SHA-NI, as the full-size machines hash | 210 of 350 | 330 of 470 |
| Filling buckets | 37 | 37 |
| The kernel: clearing pages, and copying the file | 40 | 35 |
| Planning the buckets' hashes | 19 | 22 |

Setting each cell's head once, and copying an entry only if it has a twin, took the filling to about 20. That is 5 or 6% with AVX-512, by its share of a profile, and too little to see on a clock here. Nothing else is over 3%.

**So 30 s is still missed.** With SHA-NI this machine would take 26 and 35 s, of which SHA-256 is 16 and 25, before any log or catching up. The full-size machines were 1.3 to 1.9 times slower than that. They had logs to merge, disks to read and shared hosts, and no profile was taken there.
Inner nodes are 59% of the blind form's hashing and 42% of the open's. Only saved hashes would spare those, and they need a new file.

## What stands in the way

A blind change takes 3.2 µs of the engine's time on the busy Xeon, and an open one 3.5. Half is the hashing of about 33 nodes, which follows from buckets of 18, which follow from 16 GiB.

| Tried or worked out | Result |
|---|---|
| `hash_each` without clearing its output, and a start that sets each cell's head once | 1 to 2%, which is noise. Left out. |
| Cells one level finer, with the two levels above them not stored | 23 nodes for 31, by arithmetic. It takes 256 MiB more, which the blind form lacks. |
| Each fork stores its two children's hashes, XORed | The memory of the leaves alone then gives every sibling, from the old leaf. But an insert has no old leaf, and neither has the blind form. |
| 20 GiB for the auditor | Buckets of 9, which [took 2.1 µs for 3.5](leaves.md#how-strong-the-blind-check-is). It is the plain way to 1.4 million. |
| Saving the cells' hashes, for a start | A cell is touched every three minutes at the usual rate. A copy every 30 s would more than double the writes. |

## Next, in order

1. Run the flood again at full size once streams stay with their source, for long enough that every log has been merged, and kill an auditor in it.
2. Start sooner. Only hashing less would do, and no cheap way is known: see the table above.
3. Merge a blind slice without decoding its records, and read it in huge pages. Merges take about a sixth of the CPU on a disk of 24 GB.
4. A node with both kinds of slice fits its records' cycle to the plan, and not to the memory that is really in use.
