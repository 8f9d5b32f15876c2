# Pacing reads of the store

A run at 300 million entries used an erasure-coded MinIO that served about 100 range reads a second. Every 32 s the keeper sent it 128 reads at once, and the anchor's writes then took 200 to 490 ms,
against 20 to 50. A statement sent 512 at once, and [failed](bugs/statement-on-a-slow-store.md). Yet a store 30 ms away needs those 512 for a quarter's statement, so no fixed number suits both.

## The rule

`crates/archive/src/pacing.rs` keeps from 2 to 512 reads under way. Each answer moves that number towards the one at which the store would have been just prompt.

| Reader | Starts with | An answer is prompt within |
|---|--:|---|
| Commands, proofs and statements | 32 | The usual time, as much again up to 100 ms, and 40 ms |
| A node, for each member that reads through it | 32, and again after a lull | The same |
| The keeper's blocks and snapshots, its writes, and every removal | 2 | 1.25 times the usual time, and 5 ms |

A read that fails while others are answered gets up to four tries. If none is answered, the waiting ones fail too. The scrub was already held to 64 requests a second.

## Measured

`MINIO=... ENTRIES=2000000 bench/cluster/store.sh`, its first load only: 40 s with one small block, and MinIO on one core of 32. Optimised without LTO, run alternately.

| Close to root, ms | Before | Paced, with fronts read once |
|---|---|---|
| Worst | 146, 67, 171 | 28, 21, 35 |
| Median | 12.6, 11.7, 12.3 | 12.0, 13.0, 12.5 |

The rest is on a paused clock: `cargo test -p rootbook-archive --test history pacing -- --nocapture`. The slow store serves one read every 10 ms. A write to the anchor would wait for its queue.

| | Before | Paced | And each front read once for a block, not for each part |
|---|--:|--:|--:|
| Slow store, a block of one part: longest queue; time | 640 ms; 2.18 s | 30 ms; 2.18 s | 30 ms; 1.54 s |
| 100 ms away, a block of 32 tiny parts: waits; requests | 13.8 s; 4,298 | 15.3 s; 4,298 | 13.6 s; 2,250 |
| Slow store, 5,400 reads | Fails | 54 s, the floor. The queue is 320 ms at first, then 70 | |
| 30 ms away, 290 reads at once from cold | 30 ms | 90 ms | |
| The same 100 ms away | 100 ms | 400 ms | |
| Answers in 10 to 190 ms at random, 20,000 reads | 4.1 s | 7.2 s | |
| `full_quarter all 119`: waits | [4.5 s](statements.md#a-quarters-lines) | 4.56 s | |

A million changes a second make 32 parts every 32 s. That row leaves out their bytes and CPU. A recent proof makes 290 reads in all.

## What failed

| Tried | Result |
|---|---|
| Every failure shrinks the window, and every waiting read is sent | 500 reads took 940 s to learn that the store was away. Now 4 s. |
| Forgetting the quickest answer after 30 s | A reader took its own queue for the store's distance. The queue grew from 70 to 210 ms, and four readers drove each other into time-outs. |
| Prompt is twice the usual time, however long that is | Four readers that started together made a queue of 3.5 s. With this and the last row mended it is 1.7 s. |

A fixed number of reads for the keeper, by the size of a batch, was not built. It would leave out snapshots and statements, and guess at the store's distance.

## When the bucket says slow down

A window bounds a queue, but a service with a quota has none: it answers `SlowDown` at once, to the anchor's write like any other. With 200 requests a second allowed and freshness already paced,
retries made 740 refusals a second, and a root took 36 s.

So each handle to a bucket has a budget, in `crates/objects/src/bucket/budget.rs`. After a refusal its reads, listings and removals stand still for 60 ms, and go on at half their rate, which doubles every 4 s.
The anchor's own requests never wait, and other writes pass the waiting reads. With all writes let through, the same load then made at most 13 refusals a second, and [the worst root took 90 ms](one-look-for-a-round.md#measured).

A bare 503 does not count, nor MinIO's `SlowDownRead`, since an outage or one damaged object would then slow every reader. A fixed rate was not built: no number suits both 200 and 5,500.

## What nodes read for others

Sixteen statements at once [stopped roots](bugs/statements-on-a-slow-store-stop-roots.md) on a store that serves 100 requests a second in their order. A count of its requests showed three causes.
Nodes served reads and listings with no window. A node that knew no edition yet searched for one for each caller, at 140 reads a second. And a read whose caller left freed its place, though it stayed in the store's queue.

Each member now has one window at each node, whatever the number of its processes. A read that was sent keeps its place, the window shrinks at once when answers are twice too slow, and callers share one search.

| Tried | Result |
|---|---|
| One window a node, for reads only | The slowest root took 9.5 and 11.3 s. Listings and searches made the rest. By reading, it also lets one member keep the others waiting. |
| Shrinking at once for every reader | A past proof from a store that turns slow took 14 to 31 round trips, not 4 or 5. So only serving nodes do. |

These are three ledger nodes and MinIO behind a proxy, with a batch every 500 ms for 25 s and statements made in a loop. `76499c28` is a release build and the new one is not. The machine's load was about 100.

| The bucket | Statements at once | Build | Roots, of 50 | Median and slowest, in s | Statements made |
|---|--:|---|--:|---|--:|
| Serves 100 a second in order | 16 | `76499c28` | 3 | 1.5, 26.2 | 0 |
| | | New | 22; 19; 14 | 1.2, 2.4; 1.3, 4.2; 1.7, 5.5 | 0; 2; 0 |
| | 1 | New | 50 | 0.2, 0.7 | 14 |
| Refuses all over 200 a second | 16 | `76499c28` | 2, and then none for 120 s | | |
| | | New | 50; 50 | 0.06, 0.1; 0.05, 0.1 | 33; 28 |

## What is left

A store that queues and never refuses still slows roots, as the second row shows. On MinIO a root is three requests in a row, and each waits behind every window's share. A reader that starts while the store is crowded also takes that queue for distance.
Nothing can put one request ahead of others in such a queue, so an anchor that must be quick needs a server of its own. Commands that read the store directly have a window each.
