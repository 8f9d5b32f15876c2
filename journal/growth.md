# Two billion entries, and beyond

Two billion entries have been run, on three ledger nodes of a head and eight workers each. [The figures](runs/cluster.md#a-split-ledger) are in the docs, and
[the design](split-ledger.md) has its own entry. Everything here about larger sizes is arithmetic.

## What the runs showed

| The leader's median, streamed, in ms | 300 million, not split | 2 billion, eight workers |
|---|---|---|
| Its own result | 4.1 | 5.7 |
| A majority's | 5.3 | 8.5 |
| Sealed | 8.5 | 12.1 |

A split costs about 4 ms, and size then costs little: two, four and eight workers differed by no more than their hosts did. The changes a batch are fixed, so more workers each do less.
At eight a worker used 0.2 cores. It is there for its memory.

A worker's restart (22 to 26 s) and refill (1 to 3 minutes) depend on its own 250 million entries, and not on the ledger's.

| Surprise | Cause | Outcome |
|---|---|---|
| Whole batches took 77 / 231 ms at 2 billion, and 46 / 83 once proofs were asked for from elsewhere. | The upload took 43 to 50 ms, not 15. It shared the generator's machine with 20,000 proofs a second, though so it did at 300 million. | Both are reported. |
| Splitting a running ledger made 1 root late, and then 11. | The node gave no results while its workers copied, so three nodes had no spare. Pacing the copy did not help. | Workers copy first. No root was late in the one run since. |
| With streamed rows, a ledger node's `write_bytes` in `/proc` rises by about 240 MB a second, split or not. With whole batches it is 20 to 40. | Not known. The disk fills by only about 5 MB a second, so it may be large pages that are counted again at each small sync. | Open. The device's own counters would tell. |

## What gives way next

| At about | What | Why | The way out |
|---|---|---|---|
| 2 billion, now | Backup and restore | They hold the whole tree on one machine: 100 GB. They were not run at this size. | One of each for every range. |
| 2 billion, now | Genesis | One machine sorts all the books to find the root, with 56 bytes a row of scratch space. Each worker then reads them all again. | Sum each range where it is built, and join the summaries. |
| 3.5 billion | The generator | Its limit on `--entries`. The model takes 4.3 bytes for each, and the final root took 10 minutes at 2 billion. | A model for each range. |
| 4 to 8 billion | The number of machines | A node gives no result while any worker is away. With 32 workers that are each away 0.1% of the time, three nodes stop for 0.3% of it, and five for 0.03%. | Five nodes, and larger workers. |
| 19 billion | 64 slices | They allow 64 workers, of 300 million entries in 32 GiB. | Larger workers. More slices would change the header's table. |
| Any size | The rate of change | The head tags every row, sends it to its peers and workers, and archives every delta. It used 0.7 cores at 100,000 changes a second. | Tagging on the workers would give them the secret. |

Proof servers and auditors divide in the same way, and meet the same 64 slices. A proof is three levels deeper at 2 billion than at 250 million.

## Without a split

The largest whole node held 900 million, and [those runs](earlier-runs.md#the-largest-ledger) gave 20.8, 24.0 and 28.4 ms to root at 100, 300 and 900 million.

| One machine | 900 million | 2 billion, estimated |
|---|---|---|
| Segments, open and blind | 45 GB, and 58 by arithmetic | 100 and 128 GB |
| Memory for the finest tree, with 100 versions | 40 GB | 80 GB |
| Folding, at one cycle in 600 batches | 78 MB a batch | 340 MB a second |
| Building the tree at a restart | 41 s | 90 s |
| A new follower's download at 1 Gbit/s | 6 min, by arithmetic | 13 min open, 17 blind |

So a machine of 256 GiB with a local SSD should hold 2 billion, with fewer parts to fail. It would miss 60 s for a restart and 10 minutes for a refill, which a split meets.
With less memory the page cache is a cliff: with nothing cached, a root took 441 ms and not 40.

A log for each range was set aside: one bad row rejects the whole batch, so every batch would need a commit across logs.
