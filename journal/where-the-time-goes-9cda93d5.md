# Where the time goes: the fourth table

## The questions

One machine cannot answer them. The nodes hold about a terabyte between them, and their links, disks and cores must be their own.

1. With whole batches sent first to the quickest majority, and a heartbeat behind each batch, how far are a root and a cosigned proof from their floors?
2. Is a proof server back within 15 s of a power cut, now that it reads its segments in order first? How long does a past portfolio take?
3. With [the second flood's](runs/sites-at-full-size.md) three causes mended, does a million changes a second hold for 30 minutes? If not, what rate does?

**With etcd, close to root took 14.0/44.5 ms, and close to a cosigned proof 212/313.** Both proof servers were back within 15 s of a power cut.
**A million changes a second is held only by the ledger nodes.** 600,000 was held for 20 minutes, but for packing and one slow auditor. No answer was wrong.

Times are ms, as p50/p99. Each case ran once, on other machines than [the third table's](where-the-time-goes-57a9a0c1.md), and no earlier build ran in turn. So small differences mean nothing.

| What | At `57a9a0c1` | Now | Floor in this run | Target |
|---|--:|--:|--:|--:|
| Close to root, streamed, with etcd | 16.1/42 | 14.0/44.5 | 3.7/8.4, with no anchor | 12/25 |
| A whole batch | 56/102 | 50.6/84 | 14.3/39 | 35/60 |
| Close to a proof cosigned by 20 | 213/423 | 212/313 | 116 | 200/280 |
| Close to the last of 30 cosignatures | 263/1,282 | 316/800 | 113 | |
| One proof | 18/40 and 26/83 | 22/112, and 19/36 beside whole batches | 3 | 15/30 |
| Proof servers' start after a power cut, s | 37 and 58, at `3f7db251` | 11.0 and 14.4 | | 15 |

## A. Where the time goes

The load is 50,000 skewed changes every 500 ms, with 30 auditors, and 20,000 proofs a second from another machine. Streamed has 1,010 batches. Whole has 140, with the exchange asking for the proofs. Of five machines, 90% means the last.

| Phase | Least | Half | 90% | Last | Whole, p50: half; last |
|---|--:|--:|--:|--:|--:|
| Close at ledger nodes | 1.5 | 2.3/16 | | 3.4/23 | 21; 33 |
| Result computed | 1.5 | 5.2/20 | | 7.8/36 | 40; 60 |
| Seal committed | 2.4 | 9.2/38 | | 10.1/44 | 45; 48 |
| Published | 4.0 | 12.7/43 | | 13.7/46 | 49; 60 |
| **Root at the exchange** | **4.7; whole 11.4** | **14.0/44.5** | | | **50.6/84** |
| Delta at relays | 11.4 | 28/64 | | 48/115 | 64; 85 |
| Provable at proof servers | 8.6 | 65/103 | | 83/168 | 102; 111 |
| Delta at auditors | 63 | 114/165 | 156/376 | 202/660 | 149; 214 |
| Replayed | 63 | 124/182 | 182/384 | 254/677 | 160; 248 |
| Cosignature back | 113 | 176/235 | 235/446 | 311/794 | 212; 302 |
| **Cosigned proof** | **116** | **212/313** | | | **251/447** |
| Known to be stored | | 621/804 | | 653/1,504 | 650; 680 |

The least is a bound, from the best that each part did during the run: 1.5 for a round trip, 0.14 for a sync, 3.3 for a write to etcd, and 252 MB/s for a link.
A root needs the exchange's round trip, and the longer of a write to the anchor and a sync with a trip to a majority.

| Role, until 90% had finished | Mean time | Computing | Sending or receiving | On disk | Waiting | Finished |
|---|--:|--:|--:|--:|---|--:|
| Ledger nodes | 17 | 21% | 0% | 4% | 26% for peers, 21% for the anchor, 20% for the close | 8% |
| Relays | 53 | 1% | 30% | 0% | 27% for the root, 9% for its source | 32% |
| Proof servers | 88 | 51% | 10% | 4% | 16% for the root, 7% for its source | 12% |
| Auditors | 195 | 23% | 14% | 1% | 29% for the relay and the distance, 7% for the root | 26% |

**A streamed root is trips.** From the leader's receipt, computing ends at 2.7, a majority's result comes at 4.9, and the anchor's at 10.4. The exchange's two hops are the rest. **A whole batch is hashing:** the leader has it after 9.4, and its result after 30.

| Who was last | Cause | Evidence |
|---|---|---|
| Slowest 5% of roots | The hosts | For 400 s the median second's root took 12 to 13, and the worst 31 but for one spell. In the next 100 s that median was 22. Of the 51, the longest part was the exchange's hops in 22, computing while the host took the leader's cores in 14, and the anchor in 7 |
| A relay | A slower machine | One was last in 672 batches, with 0.7 of its two cores stolen |
| Proof servers | Slower machines | The later had 1.3 to 2.1 cores stolen in 629 batches |
| Auditors | Not known | Two were last in 388 batches, by 140, with no cores stolen |

None of 9.9 million proofs failed or was stale. etcd's syncs took 0.7 to 1.3 on average.

## B. Faults in turn

The exchange asked for 20,000 proofs a second, and the root after 1,490 batches was the model's.

| Fault | Proofs that failed | Recovery |
|---|--:|---|
| Both proof servers lose power and their page caches | 197,993, while neither ran | Their starts took 11.0 and 14.4 s, of which reading took 9.1 and 12.9 |
| The anchor is paused for 20 s | 0 | Roots waited, and proofs said `stale` |
| An open and a blind auditor are killed | 0 | Level in 56 s each, of which hashing took 46 and 49. The target is 30 |
| The leader is killed | 0 | The worst root took 21, and the node was level in 3.0 s |

A portfolio of 200 assets took 9 s at batch 100, and 26 s at batch 900, against a target of one. Fewer requests gained little.

## C. Floods

Batches were uniform and streamed, with etcd, two keepers, four relays, six auditors of which four had to cosign, and 20,000 proofs a second.

**At a million a second, for 290 s,** the ledger nodes stayed level. The median second's root took about 55, and the worst 302, with the leader killed once. The run was stopped since the followers could not catch up.

| Role | µs a change | Bytes a change | What stood in the way |
|---|--:|--:|---|
| Ledger node | 5.2 to 5.6 | 320 to 340 | Nothing. Heaps stayed under 14.4 GiB |
| Proof server | 5.3 to 5.9, while level | 270 to 300, and then about 500 | **Memory.** Both were level for 100 s. Then the heap reached its ceiling, the cycle of compaction fell to 30 million changes, and replay waited for it. They ended 35 and 65 batches behind, and a seventh of proofs failed |
| Open auditor | 2.9 to 3.2 | 90 to 100 | They were 8 and 48 batches behind after 245 s |
| Blind auditor | 3.1 and more | 180 to 240 | **Cores.** They used 3.1 to 3.3 of four, and were 23 to 162 batches behind after 245 s |

A proof server's 100 roots of 500,000 changes, its finer tree and its segments leave no room for a cycle in 32 GiB. By arithmetic 40 GiB would, as would [key ranges](../docs/operator.md#key-ranges). Neither was run. A blind auditor's 16 GiB force buckets of 18, whose hashing is [half of its work](flooded-auditors.md).

**At 600,000 a second for 20 minutes,** on the same ledger, none of 24 million proofs failed and no root was late. A root took 39/68, and 183 at worst, with the leader killed once. That node was level in 60 s.
A cosigned proof took 801/1,552, and over 2 s in four of the 1,200 seconds. 0.15% of proofs said `stale`, all in one spell. The last of the six cosignatures took 2.2 s at the median and 32 s at worst, since a blind auditor on a slow machine fell behind and caught up again.
**Packing did not stay level.** It was 3 s behind after seven minutes, and 550 s behind two minutes after the load. How long it then needed was not measured.

## Next, in order

1. Make room on proof servers in a flood: keep the window's old versions on disk, or in a smaller form.
2. Find why keepers, which used a seventh of a core, fall behind.
3. Start an auditor from saved hashes.
4. Rebuild less for a past portfolio.
5. Run `76499c28` in turn on the same machines.

## Method

Two ledgers ran side by side on 90 virtual AMD EPYC machines, by [`bench/machines`](../bench/machines/README.md), each with an etcd of three and a MinIO of its own, for 195 core-hours. The build was a release of `9cda93d5`, with the next changes to keepers' pace and to portfolios.
The exchange, users, ledger nodes, proof servers and keepers had 8 cores and 32 GiB, auditors 4 and 16, and the others 2 cores. Each had 24 GB of disk, and ledger nodes and proof servers another 8. Traffic crossed tunnels that use the machines' own cores. Auditors were 100 ms away.
