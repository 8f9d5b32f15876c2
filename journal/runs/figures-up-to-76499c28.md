# The manual's figures up to `76499c28`

This is the page on performance as it stood before the redesigns of 0.4.0 were run at full size. [Today's](../../docs/performance.md) has only what still holds.

Every run checked its answers, and found no wrong balance or root. Times are in milliseconds, as p50 / p99, and a range is over leaders, nodes or runs. Each section links to its runs, with their commits and flags.
A † marks a figure of `dcf91ee` or earlier, which had no anchor and no store, and has not been measured since.
No cluster at full size has run today's code, in which [auditors hold leaves](../leaves.md), [the anchor's write overlaps the seal](../anchor-beside-the-seal.md), and [one node reads the anchor for proofs](../one-look-for-a-round.md). [The last such run](../where-the-time-goes-76499c28.md) says where the time went before those.
All figures with an anchor in a bucket or etcd are from before each proof waited for [a read of the anchor](../../docs/guarantees.md#4-an-answer-is-within-two-batches-or-says-that-it-is-stale), which on MinIO [slowed proofs and the worst roots](../runs/cost-of-the-correctness-fixes.md). Those with an anchor in MinIO are also from before each slot was tagged, which makes a root's write three round trips for one, and on one machine a root's p50 rose by 3 to 6 ms over `19374bec`.

Unless a row says otherwise, there were 300 million entries, 50,000 changes every 500 ms and 20,000 proofs a second. Each node had an AMD EPYC virtual machine with 8 cores and 32 GiB, on a shared host about 2 ms from the others. None was picked for its speed.

The first three sections are of [one run on 50 machines](../runs/full-size.md), by [`bench cluster -c`](../../docs/performance.md#method) with skewed keys. It had five ledger nodes, two proof servers and five relays. Its 30 auditors had 4 cores and 16 GiB, 100 ms away.
The store was one MinIO over four machines. Each case ran once, and no earlier release ran in turn.

## Close to root, and to a cosigned proof

Each row has 100 to 180 batches.

| Rows | Anchor | To the root | The anchor's part, p50 | To a proof cosigned by 20 | Target |
|---|---|---|---|---|---|
| Streamed | etcd | 21 / 43 | 9 | 240 / 311 | 220 / 300 cosigned: missed |
| Whole | etcd | 49 / 84 | 8 | 271 / 355 | 35 / 70: missed |
| Streamed, over three sites 12, 20 and 30 ms apart | etcd over those | 58 / 74 | 26 | 313 / 381 | 45 / 60: missed |
| Streamed, at two times 20 minutes apart | The store's MinIO | 30 to 56 / 295 to 429 | 18 to 42 | 254 to 298 / 579 to 867 | 15 / 25: missed |

Packing held up an anchor that shared its MinIO, for a few seconds in every 32. Its reads have been [paced](../pacing.md) since. With 2 million entries and a MinIO on one core, that took the worst root of three runs from 171 to 35.
It has not been run at full size, so at this load give the anchor a server of its own.

## Restarts

The same load ran over three sites, with etcd. Times are in seconds, and a node's runs from the start of its process.

| Fault | Until | Measured | Target |
|---|---|---|---|
| A ledger node is killed | It is level | 3.8 to 4.1 | 5: met |
| One proof server, or both | They are level | 3.0 to 3.6 | 6: met |
| Ten auditors, as with `leaves = false` | They are level | 3.3 to 7.4 | 15: met |
| An auditor with leaves, [by scaling](#an-auditors-engine) | It has opened its files | 25 blind and 33 open | 15: missed |
| Every node and etcd lose power, and their page caches | The first root; proof; cosigned proof | About 5 to 6 each. The last auditor was level at 18 | 12; 15; 25: met |
| The site of the leader and of etcd's leader is cut off | The slowest root | 0.62, and roots then took 114 / 125 ms | 1: met |
| One site is cut off, and the others lose power | The first root | 12, or 14.5 from the return of power | 15: met |
| Three ledger nodes of five are lost for good, at one site with MinIO | `restore` ends | 3.6 | 120: met |

The power cuts did not reach `segments/`, and hosts may have cached the virtual disks, which flatters the cold starts. After the power cut, proofs took up to 10 s for another 23 s.
During the faults, 9% of proofs failed, many because the generator queued for a silent server, and for other causes. [The fixes](../crowds-and-outages.md) have not been run at full size, so **it is not shown that proofs keep their full rate without a site.**

## The past, and ten times the load

| What | Measured |
|---|---|
| A receipt at an old batch, through the nodes; by its time, on the public port | 0.5 to 1.1 s; 1.0 s |
| A statement of 15 minutes, of one asset; of all 200 | 5.9 s; 69 s, from a MinIO that answered about 100 small reads a second |
| A million uniform changes a second for a minute, on two ledger nodes | **Failed.** Roots took 110 / 190, and proof servers kept up with 8% of answers `stale`. But auditors managed at most half the rate, so 567 of 600 roots were not cosigned in time. Packing fell 94 s behind |

## Roots in other runs

`rootbook bench cluster`, with `--streamed` or `--csv`. `rootbook bench floor`, with a `bench floor-node` on each ledger machine, gives the least that your machines allow: the bytes, four trips and a sync.

| What | Measured | In turn | Target |
|---|---|---|---|
| [Streamed, on one machine with a folder](../close-to-root.md), 20 million entries, three runs of 30 batches | 7 / 31 to 49 | `2124f31e`: 8 to 13 / 18 to 63 | 5 / 12: missed |
| Whole, likewise, in runs of 10 | 30 to 34 / 38 to 47 | `2124f31e`: 29 to 39 / 55 to 65 | |
| [A CSV file of 4 MB](../runs/cluster.md#against-030), p50 † | 109 to 130 | 0.3.0: 184 to 201 | 40% of that: missed |
| [The worst root in over 40 faults each](../runs/cluster.md#failover): leader killed; paused; cut off † | 50; 213; 204 | | 100; 250; 250: met |

## [The anchor](../anchor.md#the-price)

`bench/cluster/anchor.sh`, with everything on one machine of 32 cores, 20 million entries and 5,000 proofs a second. There were three runs, each of 60 streamed batches and five faults of each kind.

| Anchor | Close to root, p50 / worst | Of that, the anchor | Backlog, in batches a second | Worst root: leader killed; paused |
|---|---|---|---|---|
| None, at `2124f31e` | 8 to 16 / 18 to 126 | | 36 to 45 | 37; 164 |
| A folder | 13 to 19 / 18 to 38 | 1.4 to 2 | 21 to 47 | 42; 168 |
| MinIO on that machine | 14 to 24 / 24 to 394 | 5 to 8 | 35 to 47 | 43; 178 |
| 30 ms away | 44 to 47 / 52 to 79 | 35 to 36 | 24 to 36 | 86; 232 |
| 100 ms away | 117 to 122 / 135 to 144 | 106 to 108 | 15 to 17 | 248; 376 |

Failover met its targets of 100 and 250 with an anchor up to 30 ms away. A folder misses 5 / 12. At 100 ms the p50 is within 20 of the write's own time, but the worst is not, and a backlog misses 20 batches a second.

## The store

[These runs](../runs/store.md) timed no real bucket. "One slice" is the example `full_day`: a day of a 64th of the ledger, in a simulated store 30 ms away, once with uniform keys and once with skewed. The rest ran on one machine of 32 cores, with a folder.

| What | How | Measured | Target |
|---|---|---|---|
| Close to root, p50 / worst, at 20 million entries | `bench/cluster/store.sh`, three runs | 11 to 14 / 21 to 51. In turn, `2124f31e` took 11 to 13 / 23 to 497 | |
| `stored` trails the root, at worst | The same | 33 on the node that writes, and 533 on the last to check | 1,000: met |
| Bytes kept for a change, from its ninth day | One slice | 15.3 to 15.7. Until then, 50 more | 35 after a week: met two days late |
| A past proof of one entry, given its header | One slice, before reads were paced | 233 to 521 / 310 to 848 | 1,000 / 2,000 for [a whole receipt](#the-past-and-ten-times-the-load) |
| Making 18 hours' large block and snapshots | One slice, times 64 | 4.6 hours on one thread. All packing averages 0.3 of a core | |
| `restore` from the store alone, just after a snapshot | `bench/history/restore.sh`, 8 cores, one run | 64 s, and 10 more until the ledger node is ready. At the worst time it would read 120 GB and not 13 | 15 minutes: met there |
| Peak memory of genesis; of `restore` | The same | 633; 469 MiB, for a tree of 15 GB | A quarter of the tree: met |
| Peak memory of a ledger node while it makes a snapshot, with no load | The same with `SNAPSHOT=1`, at 80 million entries | 440 MiB, for a tree of 4 GB | Likewise: met |
| After ten million batches of a tiny ledger: a node's start; `prove --at`; a backup of 100 more | `bench/history/aged.sh`, the worse of two runs | 1,270; 60; 1,090. After 10,000 they take 1,260; 50; 300 | Nothing slows or fills: missed, since headers fill nodes' disks |

## Statements and live totals

These ran on one busy machine of 32 cores. The journal has the runs of [statements](../statements.md) and [totals](../live-totals.md).

| What | How | Measured | Target |
|---|---|---|---|
| A quarter's 21,000 lines, of all 200 assets, without the two receipts | The example `full_quarter`, in a simulated store 30 ms away that answers 17,000 requests a second | At most 6.3 s | 10 s: met there |
| Such statements a second, in bulk | `statement --accounts`, for 400 accounts from a small ledger's folder, three runs | 44 to 51. At full size and 10 Gbit/s, arithmetic gives 6, or 39 with `--at-once 262144` | 40: met only at this size |
| `verify` of 520,000 lines | Rust; Python; TypeScript | 0.9; 6.0; 5.2 s, in under 100 MB | |
| From saved to its totals, p50 / worst of 40: the exchange; an auditor | `totals --follow`, at 200,000 entries, in a test build | 19 / 212; 63 / 153 | |

## [The engine](../runs/engine.md)

`bench/engine/run` and `bench/peers/run`, on 8 cores, three runs each. The hashes alone take 4 to 5 ms a batch.

| What | Measured | 0.3.0, in turn | Target |
|---|---|---|---|
| A whole batch to its root, 64 GiB, no AVX-512 † | 15 to 17 / 21 | 27 to 28 / 33 to 35 | 8 / 14: missed |
| The same in 32 GiB † | 20 to 23 / 25 to 31 | 25 to 32 / 37 to 42 | 11 / 18: missed |
| Last streamed row to header † | 3.1 to 3.6 | | 2: missed |
| Millions of changes a second, with compaction † | 0.9, and 1.5 to 1.7 as a ledger node runs it with AVX-512 | 0.7 | 5: missed |
| [Five million a second on 32 cores](../compaction-threads.md#five-million-a-second) of a busy host, for a minute: late batches of 600 | 30 and 223 with files in memory, and 300 on a slow disk. In turn, `2124f31e` had 92, did not finish, and 288 | | none: missed |
| Streamed in 8 GiB, on a disk of 100,000 reads a second † | 24 / 32 to 44. A slower disk fell behind | | p99 100: met |
| CPU for a proof at any of 100 roots, during commits † | 8.8 to 10.3 µs, and never held up for 1 ms | | 10: at the line |
| Times sooner than QMDB at 30 million entries: to root; to durable | 3.4; 4.5, or 1.6; 2.7 against its form that proves no current value, in one run without AVX-512 | | 2: met, but to root against that form. 10: missed |

## An auditor's engine

[Two blind runs and one open](../leaves.md#figures) of the benchmark `auditor` had a sixteenth of 300 million entries, of 16,000 MiB and of each batch of 500,000, on a busy Xeon with AVX-512. The whole process has not been run in that proportion.

| What | Blind | Open | Target, for the whole process |
|---|---|---|---|
| CPU for a change, in µs | 1.9 to 2.0 | 3.9 | 2.5; 3.3: missed when open |
| Bytes written for a change | 128 | 99 | |
| Memory, times 16, in GiB | 14.2 | 14.1 | |

## [Auditors](../runs/cluster.md#cosigning) and [proofs](../runs/cluster.md#proof-servers)

Auditors held no leaves, and were 100 ms away, with Linux's usual TCP settings. Keys were skewed. Proof servers were timed by `bench/cluster/proofs.sh` at 20 million entries, over loopback with TLS.

| What | Measured | 0.3.0, in turn | Target |
|---|---|---|---|
| Close to a proof cosigned by 20 of 30 auditors with their data in memory, p50 / worst of 40 † | 172 to 182 / 216 | 304 to 318 / 426 | p99 250: met |
| The last auditor, worst: in memory; in 16 GiB † | 318; 608 | 869; 1,011 | 500: met; missed |
| An auditor of 4 cores catches up, in millions of changes a second † | 1.3 to 1.4 | | 2: missed |
| [An auditor's CPU for a batch](../compaction-threads.md#an-auditors-cpu-missed-and-worse), at 10 million entries: open; blind | 120 to 130; 93 to 116. In turn, `2124f31e` took 93 to 97; 83 to 88 | | half of that: missed |
| Thousands of proofs a second on one server † | 120 to 134, or 45% of a bare HTTP server | 137 to 154 | 400, or 60%: missed |
| Its cores at 20,000 a second † | 2.0 to 2.2 | 3.0 to 3.1 | 1: missed |
| Thousands of users' whole checks a second, on two servers † | 13 to 15 | 14 to 15 | 20: missed |

## [The Kafka connector](../kafka-connector.md#speed)

It takes a backlog at 695,000 to 823,000 changes a second, in under 500 MiB. That is three runs of `bench/kafka/rate.py --backlog 1000000 --rate 125000 --seconds 8`, with Tansu and one ledger node on one quiet machine of 32 cores. A distant ledger lowers it.

## A crowd

`ENTRIES=1000000 bench/cluster/crowd.sh`, on one machine of 32 cores with 30 auditors. The proof server had two cores, and each check had a new TLS connection. Ranges are over [three runs](../crowds.md).
In the surge, users were 100 ms away, a tenth were on slow phones, and their rate rose from 2,500 a second to 12,500 for 5 s.

| What | Measured | `2124f31e`, in turn | Target |
|---|---|---|---|
| Whole checks a second for each core, by the library | 1,720 to 2,080 | 1,600 to 2,180 | 3,000: missed |
| The same, by the page | 1,300 to 1,650 | 730 to 1,100 | 1,700: missed |
| Round trips, as the generator counts them: library; page | 3; 6 | 4; 10 | 3; 6: met |
| In the surge, p50 of those served: its worst second; its last three | 897 to 1,163; 357 to 574 | 2,294 to 2,961; 1,942 to 2,961 | 600: met but for one second |
| Seconds with failures after it | 1 | 6 | 1: met |

## [Growth](../runs/cluster.md#a-split-ledger) and [throughput](../throughput.md)

These are one run each. Throughput is of batches of 500,000 rows at 20 million entries, with proofs and an auditor keeping up.

| What | Measured | Target |
|---|---|---|
| Two billion entries on eight workers a node: streamed; whole † | 19 / 34; 46 / 83 | p99 within 1.5 times that of 300 million: met, with users on another machine |
| A worker there is level again after a kill; after losing its disk † | 26 s; 174 s, with no late root | 10 minutes: met |
| Splitting 300 million entries over two workers, streamed p50 † | From 10.5 to 14.2 | |
| Cosigned by 67 of 100 auditors, p50 / worst, at 2 million entries † | 185 / 446 with 8 relays. Two runs with 17 gave 214 / 250 and 572 / 1,135 | p99 250: met in one run |
| Millions of changes a second for ten minutes, all on one machine of 32 cores † | 1.2 | 3: missed |
| The same on separate machines, for three minutes † | 1.56, where the ledger's cores allow 1.95 | 80% of the limit: met |
| [1.2 million rows a second](../compaction-threads.md#a-million-a-second-in-a-cluster) on such a machine for a minute, with hot keys, a store and the leader killed, by `bench/cluster/crash-day.sh` | Cosigned in 502 / 1,413, and all stored. Packing fell behind | 2,000: met at this size |
