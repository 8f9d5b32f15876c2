# Splitting a ledger node

Every ledger node had to hold the whole tree, so [growth.md](growth.md) could only estimate 2 billion entries. This entry is about the design, which
[docs/split.md](../docs/split.md) describes.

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

| Option | Bytes at the close | |
|---|---|---|
| Deltas with the summaries | 2.5 MB, before the result | Not built. |
| Deltas after the summaries, while the nodes agree | 2.5 MB, of which two trips and a sync are hidden | The first version. |
| **A row's number in place of the tag and asset, and no leading zeros** | 0.68 MB | Measured as all that one of four workers sent over 46 batches of 50,000 rows, times four. |
| Amounts sent at each step, and only their order at the close | about 0.15 MB | Not built: more state on both sides, for bytes that are hidden already. |
| Answer the exchange before the deltas are in | | Not built. It would move the number and not the feed, and the exchange could show a header that the archive lacks. |
| An archive on each worker | none | Not built. Relays would dial every worker, and 0.3.0's cannot. |

The first version was run on separate machines, at 300 million entries with two workers a node, and rows sent as they happen. Its median to root was 35.1 ms, against 11.1 to 19.4 in three runs
unsplit. The leader had its result at 5.8 ms and a majority at 9.7, and published at 26.7.

## What it costs a node that is not split

Staging was cut in two, and a whole replica calls both halves in one job. `bench-engine --layer ledger` under cachegrind, at a million entries on one thread, with the generator
counted. Each figure is the difference between a run of 14 batches and one of 4, taken once.

| Instructions a batch, in millions | Before | After |
|---|---|---|
| Streamed | 1,787 | 1,792 |
| Whole | 1,832 | 1,788 |

The scrub runs on the clock, so 2% is noise.

## What the tests found

Running every older test of whole nodes on split ones was the cheapest check, and found the first of these.

| Fault | Cause | Now |
|---|---|---|
| A head with no inodes left never started. | Its log waited for pruning, pruning for the workers' oldest segments, and the call to the workers for the log. | It calls them before its log starts. |
| A head that had halted on a wrong result halted again after each restart. | The flipped bit was in a worker's memory, which a head's restart does not touch. | The message says to restart the workers. An order to rebuild would have to outlive the halt that closes the links. |

## What gives way next

- The head tags every row and archives every delta. Neither grows with the ledger, only with the rate of change.
- 64 slices allow 64 workers at most. Each adds to the tail of its node's result, though not of a majority's.
- A backup and a restore still hold the whole tree on one machine.
