# Splitting a ledger node

Every ledger node had to hold the whole tree, so 2 billion entries could only be estimated. [growth.md](growth.md) has the runs at that size. This entry is about the design, which
[docs/split.md](../crates/ledger/src/split/mod.rs) describes.

## What a head does without a worker

The plan said only that such a node "gives no result". Three ways to do that were weighed, and the last was built.

| Option | Why not, or why |
|---|---|
| Treat it as a damaged slice: stop reading the log until the tree is whole | No new state. But a worker may be away for days. Its head's log could not be trimmed, at a megabyte a batch, its feed would go stale, and its other workers with it. A leader would also have a request in hand that it could never answer. |
| Let each worker follow the feed by itself, and join when it happens to be level | Two masters for one tree. It can also get ahead of what any archive has synced. |
| **The head follows the seals, and takes each batch from a peer. Its workers replay from it when told.** | The head stays a voter and a hub. The state machine gained two events. A worker's start, catch-up and repair are the restore that every replica has. |

A link has no sequence numbers and no resumption. Any fault closes all of a head's links, which costs three round trips and one replayed batch.
That removed every case of a stale answer.

## No time-out for a paused worker

A time-out short enough to keep a root within 500 ms is also met by a large batch or a busy machine. If that happens on two nodes of three,
the ledger stops, starts the batch again, and meets it again. Counting from the seal is better, since others have finished by then. But after a power cut every
batch in the log is sealed already, and no peer has it, so that loops too.

So the head races. 100 ms after a seal it asks its peers for the batch, and gives up on its workers only if that arrives first. Giving up can then never stop
progress. Silence for 3 s only ends links that are dead.

The same wait solves a second problem. Under a load with no pauses, workers that replay are always a batch behind their head. When all have answered within a second,
the head gives them that 100 ms too.

## Workers that are ahead

If every head crashes, the workers' memory survives, and the archives lose their last batches. A worker that had published those could not go back, and
nobody could compute them again without rebuilding every tree. So a worker is told to publish only once its head's archive has synced the batch. That also made
a limit on its folding needless.

## The second round was not needed

The plan expected one for new assets, since an index depends on every slice's net result. But nobody holds an unlisted asset, so the old balance is zero and the rows
alone decide. The head sees all rows. The code for that already ran before any slice's close.

## The deltas were the cost

The head keeps the archive, so 2.5 MB must reach it between a close and its publication. Links between small machines carry [1 to 3 Gbit/s](row-bytes.md), so that
is 7 to 20 ms by arithmetic, on a root of about 12.

| Option | Bytes after a close of 50,000 rows | |
|---|---|---|
| Deltas with the summaries | 2.5 MB, before the result | Not built. |
| 1. Deltas after the summaries, while the nodes agree | 2.5 MB | Built first. |
| 2. A row's number in place of the tag and asset, and no leading zeros | 0.68 MB | Counted as all that one of four workers sent over 46 batches, times four. |
| **3. Amounts told at each step, and the head sorts them into the delta** | 22 kB at the median, 87 at most. For a batch sent whole at its close, 378 and 647 kB. | Counted for each of two workers over 20 batches, times two, in a debug build on a busy machine. |
| Answer the exchange before the deltas are in | | Not built. It would move the number and not the feed, and the exchange could show a header that the archive lacks. |
| An archive on each worker | none | Not built. Relays would dial every worker, and 0.3.0's cannot. |

On separate machines, at 300 million entries with two workers a node, one run each. Times are medians in ms, and the last three are the leader's, for streamed rows.

| | To root, streamed | To root, whole | Own result | Majority | Sealed, with the deltas in |
|---|---|---|---|---|---|
| Not split | 11.1 to 19.4, in three runs | 41 to 46 | 3.3 | 5.6 | 8.4 |
| Version 1 | 35.1 | 71.4 | 5.8 | 9.7 | 26.7 |
| Version 2 | 19.4 | 56.8 | 5.2 | 10.1 | 14.5 |

The guess had been that version 2's bytes would hide behind the seal. But the majority and the seal each came later than the extra round trip explains, and the likely cause
is that the followers' answers queue behind the deltas on the leader's link. That led to version 3.

Versions 2 and 3 were then run in turn on one machine, with 2 million entries, each head's incoming link held to 1 Gbit/s and no added delay. The load average was 40 to 110 on 32 cores, so this shows
the direction and not the size.

| Three runs of 80 batches, in ms | To root, p50 | The worst |
|---|---|---|
| Version 2 | 31.9, 28.1, 28.5 | 149, 77, 65 |
| Version 3 | 30.7, 22.3, 25.0 | 95, 39, 82 |

## A worker does follow by itself, when it has no link

At first a worker did nothing until its head called. So a node that was being split gave no results for the 80 to 150 s that its new workers took to copy their slices. A ledger of three then had no
spare, and every root waited on the very machines that were serving the pieces. One root was late in one such run, and 11 in another. Pacing the pieces gained nothing.

Now a worker with no link restores to its head's newest synced batch, again and again. That keeps both objections to the second option above away: it stops when a link comes, and it is never ahead of an archive.

## What it costs a node that is not split

Staging was cut in two, and a whole replica calls both halves in one job. `bench-engine --layer ledger` under cachegrind, at a million entries on one thread, with the generator
counted. Each figure is the difference between a run of 14 batches and one of 4, taken once.

| Instructions a batch, in millions | Before | After |
|---|---|---|
| Streamed | 1,787 | 1,792 |
| Whole | 1,832 | 1,788 |

The scrub runs on the clock, so 2% is noise.

## What the tests found

Running every older test of whole nodes on split ones was the cheapest check, and found the second of these. The simulator found the first.

| Fault | Cause | Now |
|---|---|---|
| **A second header for a batch**, in 2 of 1,050 simulated runs. Every ledger disk, the relay and the exchange were rolled back, and every auditor was wiped. | A node that is not vouched for gives followers nothing, but relays had been sent straight to its workers for pieces. The auditors joined the old history, and then counted as witnesses to it. | A worker asks its head first. A short cut around a node is also one around its checks. |
| A head with no inodes left never started. | Its log waited for pruning, pruning for the workers' oldest segments, and the call to the workers for the log. | It calls them before its log starts. |
| A head that had halted on a wrong result halted again after each restart. | The flipped bit was in a worker's memory, which a head's restart does not touch. | The message says to restart the workers. An order to rebuild would have to outlive the halt that closes the links. |

## What gives way next

- The head tags every row and archives every delta. Neither grows with the ledger, only with the rate of change.
- 64 slices allow 64 workers at most. Each adds to the tail of its node's result, though not of a majority's.
- A backup and a restore still hold the whole tree on one machine.
