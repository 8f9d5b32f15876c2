# Restarting from a cache

## The problem

At 300 million entries under full load, a killed ledger node was level after 18 to 25 s, a proof server after 34, and an auditor after 62 to 78.
After a power cut everywhere, 80 roots left the window with no cosigned proof. A start hashed every record (57 s of CPU) and replayed a cycle of deltas (33 s).
A follower first downloaded those deltas, 1.5 GB each.

## Options

Only the first and the last were built. The other figures are worked out, for a ledger node: 67 million cells, and 100,000 changes a second.

| | Writes | A start | Why not |
|---|---|---|---|
| Save all cells every 100 batches | 43 MB/s | 3.5 s in the engine alone, and 7.6 with a cold page cache | It nearly doubles the writes. The last 100 batches still read their buckets, which on an auditor in 16 GiB is 70% of the pages of its segments. Followers need a second mechanism for their deltas. |
| Save a level 4 above the cells, and rebuild the rest on demand | 3 MB/s, and the index | Short | A first touch hashes 72 records for 4.5. Every step and proof gains a second path, and batches are slow for as long as today's start takes. |
| Save the cells only at compaction | 5 to 9 MB/s | Keeps the 33 s of replay | It halves the time and no more. |
| Keep the tree in shared memory | None | Near zero after a kill | Nothing after a power cut, and a crash in mid-step or damaged memory outlives the restart. |
| **Save the cells at compaction, and log each batch's cell hashes and changes** | 9 MB/s, and 18% of what compaction writes (an auditor: 4%) | Reads no record | |

A batch changes 50,000 cells of 67 million, so logging them costs a twelfth of saving them all every 100 batches. The log also has the changes themselves.
That repeats 5 MB/s of a ledger node's archive, but it serves all four roles in one way, and each slice's log ends at its own compaction. So a start reads half a cycle where it read a whole one.

## What the design turned on

- **Hashes are logged as old XOR new.** The cells can be copied only from the live tree, at the newest batch. A proof server must start 99 batches earlier, and a ledger node keeps no old hashes in memory.
  With XOR one log leads both ways, so there is never a second copy of the cells waiting for the window to pass.
- **The window is put back as steps would put it,** from the saved hashes. That rebuilds the undo records and the rows for the store, still with no record read.
- **The totals go the same way,** in parts of 32 bytes, so that 65,000 assets cost only those that changed. The first version cut them to length after each difference.
  XOR commutes but cutting does not, and going back over two batches zeroed the middle. The model test found it.
- **Records are no longer hashed at a start.** The cache names its segment by that file's block checksums, and holds the index, whose checksum covers each bucket at every read.
  So a damaged record is an error, as it already was once a node ran. The scrub [looks for one first](bugs/a-restart-no-longer-mends-a-segment.md). A repair, and a ledger node that disagrees with the majority, remove the cache.
- **Each file is synced every 4,096 changes,** at most eight files a step. Left to the kernel, a power cut would take 60 batches, which are 3 million cold reads.
- **It gives way.** Saving pauses while compaction is behind, and files are removed when the disk has less room than a compaction needs. Slices under 16,384 records have none.
- **A cold segment is read by `pread` until a pass behind the start has warmed it.** 32 reads with `RWF_NOWAIT` tell which it is. An auditor warms half its memory's worth.

A crash between a compaction and the new cache, about half a second in ten, leaves that one slice to be hashed. So does a resize within the last window.

For the slow way, the archive is read eight batches ahead. And while a proof server is far behind at a feed server, auditors that are far behind get twice the ledger's pace and no more. Neither was timed by itself.

## Measured

`bench/engine/restart` with `LEDGERS=1 BATCHES=720`, on an otherwise idle AMD EPYC of 32 cores with one disk. It is a quarter of the full size in everything: 75 million entries, 12,500 changes a batch,
2 cores and 8 GB for the ledger node and the proof server, and 1 core and 4 GB for the open auditor. A cycle of compaction was 600 batches. The two builds took turns. Times are in seconds from the start of the process.

| | `2124f31e` | With the cache |
|---|---|---|
| Cold page cache: the first root | 29.1, 31.3, 28.5 | 3.3, 3.6, 3.3 |
| The proof server is level | 38.7, 39.2, 34.9 | 3.4, 3.7, 3.4 |
| The auditor is level | 69.8, 66.3, 55.7 | 3.6, 3.9, 3.6 |
| All three killed: the ledger node is level | Not within the run's 95 s | 2.7, 2.6, 2.7 |
| The proof server has its 100 roots | | 1.9, 1.8, 1.9 |
| The auditor has its tree | | 1.5, 1.4, 1.4 |

The rig flatters followers. With one ledger node no batch is made during the outage, nothing limits the auditor's page cache, no proofs are asked for, and no write is lost. The host may have cached the "cold" disk.

Of a killed ledger node's 2.5 s, reading the caches took 2.3. The archive took 0.02, the log 0.06, the signed tables 0.01 and the election 0.1. The rollback check's second of listening passes while the caches are read.
So no wait was worth removing. The ledger node's caches took 865 MB, beside 3.75 GB of segments.

The floor is about 0.4 s on those cores: 30 million hashes of two blocks, for the levels above the cells and the window. The rest is likely page faults and cache misses, and was not profiled.

## The price

At 10 million entries, an auditor's background threads went from 13 to 19 ms of CPU a batch to 29 to 39, in three runs of each build. Most of that is the kernel's, for 64 appends and about 11 syncs.
The writes are paid for by a cycle of compaction that is twice as long. By arithmetic a ledger node then writes 25 MB/s of segments and 14 of caches, where it wrote 50.
