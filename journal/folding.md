# Folding without freeing, and auditors short of memory

Unless it says otherwise, everything here is `bench-engine` with 300 million entries and 50,000 changes every 500 ms, each run alone on a
virtual machine. The hosts were shared, and times drifted by a quarter within the hour, so compare only runs that took turns.

## Writing over the retired file

Each fold freed a 234 MB file, and [the machine's network then stalled](tails.md#a-stall-after-every-fold). Freeing it gradually had
not helped. Smaller slices would free as much in all, and change the format. So the draft and the segment now swap names, and the next fold
writes over the old file.

A probe sent one byte over TCP to another machine every 2 ms, for 40 s of each run. The machine had 8 cores and 32 GiB. The runs took turns.

| | New files | Reusing |
|---|---|---|
| Worst round trip | 62, 82, 82 ms | 15, 19, 20 ms |
| Round trips over 25 ms | 12, 10, 11 | none |
| CPU for a batch | 271, 283, 282 ms | 215, 218, 226 ms |
| To root, p50 | 26.7, 28.1, 27.2 ms | 26.5, 25.9, 28.3 ms |
| p99 | 42, 44, 37 ms | 42, 38, 50 ms |

The stall is gone, and a fifth of the CPU time with it, which I had not expected. The engine's own time to root did not move. The
benchmark's log still frees a file of 64 MB every 13 s, as a node's log and archive do. That gave no long stall.

**Who may still be reading?** Counting the store's own references would cover pinned versions and pieces being sent. It would miss
a second handle from a repair, an operator's `rsync`, and a hard link. The kernel knows of them all: it grants a write lease only if no
other descriptor or map has the file open, and the link count tells the rest. The lease is given back at once. Its signal is changed first, since the usual
one would end the node if somebody opened the file in that instant. In any doubt the fold removes the name and makes a new file, as before.

A proof or batch often still holds the old segment in the very moment that it is replaced. So the next fold then waits one step.

**Stale blocks.** The file that is written over has a draft's name, and opening a slice removes such files unread. It becomes a spare only
after the swap is synced, and a segment only after its own sync. It is never reused across a restart. The test fails every call of four
folds in every way, and then cuts the power. It failed when I took out either sync, or the cut to the new length.

## A smaller tree when the disk sets the pace

A blind auditor in 16 GiB chose the finest tree that fitted: 4.5 GB of nodes and index. That left 10 GB of cache for 19 GB of segments, so
a batch took 23,700 reads from the disk. The rule had asked only whether a coarser tree would make *everything* fit. With buckets
of up to 39 the tree takes 1.2 GB, and a batch 16,000 reads. [The times](copy-on-write-runs.md#an-auditor-in-16-gib) fell by less than
the reads did, because each bucket is now four times as much to hash. Earlier pairs, which also reused files, had medians of 242 against 205 ms,
187 against 167, and 207 against 164. Whole open auditors showed no gain in time, only a third of the reads. A processor without AVX-512 was not tried, and will gain less.

## Reuse does not pay out of memory

Whole auditors then read a fifth more with reuse than without. The benchmark showed nothing of it until I emptied the cache after opening,
as a restart's replay in effect does. Misses then fill the cache with 4 KiB pages. A new file is written in 2 MiB pages, but writing over an old one keeps
the pages that it has. A bucket of 1,150 bytes often spans two, and misses if either is gone.

| After 4.5 minutes | Cache in huge pages | Reads a second | Worst round trip in 40 s |
|---|---|---|---|
| New files | 4.5 GB | 37,900 | 13 ms |
| Reusing | 0.5 GB | 40,200 | 17 ms |
| Reusing, and evicting each 2 MiB just before it is written | 4.4 and 4.1 GB | 38,500 and 38,600 | not measured |

One run each, and two of the last. That is 6%, so it may not be all of the fifth. Such a node has no stall to cure, presumably because what it frees is taken
again at once. So it folds into new files, and the eviction is in `experiments/`.

## Folding that slid into the next batch

A step of upkeep was meant to follow each batch, but any step held off the next for 187 ms, even one that had found no batch and so
nothing to fold. A ledger node's batches end regularly enough to miss that. An auditor's do not. In a test where they end up to 100 ms unevenly,
91 of 200 steps began 95 to 278 ms late, and now none does. The scrub does a fixed amount in each step, so with batches every 300 ms it
runs about two thirds over its setting.

The harm is less sure than the fault. Starting each fold 20 ms before a batch, for every other hundred batches, gave medians of 205, 201 and 219 ms against
145, 191 and 204. The worst batch of all, 393 ms, was in a hundred that folded on time.

## What did not help

In a profile, a batch took about 690 ms of CPU: 255 in the engine, 215 asking the kernel for reads, 75 copying, and 50 reclaiming pages.

| Tried | Result |
|---|---|
| 8 threads on 4 cores, to overlap reads with hashing | p50 196 ms against 205, in one run each. The cores were already busy. |
| Direct reads, submitted in bulk, in a small test of 16,640 reads | 116 to 162 ms for 4 KiB and 138 to 194 for single sectors, against 116 to 163 through the cache. About 135 ms of CPU against 190. |

The disk counts requests, so 120 to 160 ms is the floor on these machines. What is left is memory: the tree's 1.2 GB and the 1.3 GB of unfolded
changes each cost about 3,000 reads a batch.

## The slow 23 minutes

In the hour's run, cosigning was slow from second 1,090 to 2,480. The guess, the first cycle of folding, cannot be right: a cycle takes 350 s and never stops.
The slowness began and ended within 20 s, needed two of the four auditors at once, and eased for some 20 s in every 139, which is no period of ours.
The engine alone did not show it: in 30 minutes and five cycles, the median of each hundred batches was 133 to 189 ms, and the worst batch 238.
That run had the smaller tree, and no scrub.
So I think that a shared host or link was busy, but have not shown it.

## Joining

Not changed, but for the quicker replay, and not timed again. By arithmetic, pieces are on average 400 batches old, and 300 s of downloading adds 300
more. At 4 batches a second against the ledger's 2, catching up takes 350 s, and at 5 it takes 230. Linux's send buffer of 4 MB holds each of
the three downloads to 40 MB/s over 100 ms, so a higher `pieces_at_once` is the thing to try next.
