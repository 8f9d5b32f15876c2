# A start after a power cut

## The problem

At 300 million entries under the usual load, two proof servers that had lost power [answered after 37 and 58 s](where-the-time-goes-3f7db251.md#b-outages), and the target is 15.
In a later run one server's caches took 5.1 s, their tables 0.4, and catching up 38.8.

The start is quick because [it reads no record](restart-cache.md). But each change that is replayed then reads its bucket, and a pass behind the start read all segments in order at the same time.

## The roofline

These are from a virtual disk like those machines', with 1.9 GB in eight files that had been evicted, on four threads. The host may have cached them.

| How | MB/s | The kernel's CPU, s |
|---|--:|--:|
| 4 KiB at random, on eight threads: 33,000 a second | 136 | |
| In order, by `WILLNEED` in pieces of 128 KiB, as the pass did | 2,140 and 1,727 | 0.60 and 0.52 |
| In order, by plain reads | 2,282 | 0.52 |
| **In order, through a map that asks for huge pages** | 2,684 and 2,352 | 0.02 and 0.29 |

So one small read costs as much as 70 KB in order.

- **Replay at random can never catch up.** The load needs 100,000 reads a second, and those disks gave 16,000 to 30,000. Every one of them also took the disk from the pass, which got 250 to 330 MB/s.
- **Reading everything first takes 7.6 s** at 2.3 GB/s: 14 GB of segments and 3.5 of caches. The 30 batches that close meanwhile take about 1.5 s from memory. So the floor is about 9 s.
- On a disk of 250 MB/s the floor is 70 s, and no order of reads does better. Such a disk needs 17 s for one batch at random.

## Options

| Option | Why, or why not |
|---|---|
| Answer `stale` from the restored batch | It breaks the promise that a server catches up first. And 10,000 proofs a second would take the disk as replay did. |
| Fetch each batch's cell hashes from a ledger node, and read no record | The server would be level in 6 s. But its proofs would then take the whole disk, so it would stay cold, and lean on the ledger until the load fell. It also needs both trees to have one depth. |
| Hold replay until the pass has ended | About 12 s, since the disk idles for two thirds of the 5 s in which caches are hashed. It also needs a signal between two tasks. |
| **Read a busy slice whole as soon as its cache is open** | Each compute thread hashes and reads by turns, so the disk is busy throughout. It is one call. |

A slice is *busy* if 32 batches like those in its cache would cost more at random than its whole segment does in order. At full size that is from 7,300 changes a batch.
A quieter ledger starts at once, as before, and is warmed from behind. So is a node whose segments do not fit in memory.

Ledger nodes do the same, since they have the same backlog. The price is that after a power cut of all, the first root comes later by the time of that read. Before, it came sooner, and the next ones were late.

## A burst after a pause

When a paused anchor came back, 42 batches were published at once, and 59 proofs failed. Each had named one of the oldest provable roots, and was outrun on its way by more than the 16 spare ones. It then needed a rebuild from the store, which takes longer than its caller waited.

More spare roots for good would take 1.7 GB at full size, and could cost the tree a level. So a server keeps up to 48 more only while it has published over 16 batches in the last 3 s. Where batches may be larger it keeps fewer.
That memory is outside the budget, in the quarter that is left for work under way.

## Measured

`bench/cluster/audit.sh` with its step `power`, on a quiet EPYC of 32 cores: two servers of 8 cores, 10 million entries, and the usual 50,000 changes a batch. Three runs of each, in turn. Times are ms.

| | `f48cf11d` | Reading first |
|---|---|---|
| Both servers ready | 1,901, 1,904, 1,640 | 1,459, 1,452, 1,198 |
| Of one's start: the caches, with that read | 812, 771, 715 | 1,087, 1,118, 973 |
| Replay and catching up | 848, 895, 743 | 155, 82, 59 |

That is a thirtieth of the full size, where the old way had little to lose. The burst was tested only on a paused clock.

## Next, in order

1. Repeat the power cut and the anchor's pause at full size, on separate machines.
2. A server that has no caches hashes every record, as before.
