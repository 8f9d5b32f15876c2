# Where the time goes: the last table

## The questions

One machine cannot answer them. The nodes hold about a terabyte between them, and their links, disks and cores must be their own.

1. On the same machines and in turn, how do 1,000 batches of `76499c28` and of this release compare?
2. What do three sites, a slow machine of each role, and a lost site cost at that size?
3. With proof servers split by key range and four keepers, what still gives way at a million changes a second?

**A cosigned proof came a quarter sooner, and every auditor stayed level. A root's median fell by a seventh, and its p99 did not fall.** A million changes a second went through for 30 minutes, but not with every role level. No answer was wrong.

**The hosts were busy, and got busier.** They took 0.1 to 2.4 of a ledger node's eight cores during the old build's run, and 0.4 to 1.5 during the new one's. From the proof servers they took 0.5 and 1.0, and then 3.4 and 1.2. Each case ran once, so small differences mean nothing.

Times are ms, as p50/p99. Both builds ended at the same root after 1,010 batches, which was the model's.

| What | [First table](where-the-time-goes-76499c28.md) | `76499c28` here | Then `ae31a8f3` | `9cda93d5`, on [calmer hosts](where-the-time-goes-9cda93d5.md) | Target |
|---|--:|--:|--:|--:|--:|
| The bare machines, with no anchor | 4.5/14 | 4.3/17 | 5.0/16 | 3.7/8.4 | |
| Close to root, streamed, with etcd | 24/58 | 24.9/73 | 21.3/81 | 14.0/44.5 | 12/25 |
| The leader's part, from its result to the anchor's answer, p50 | | 17.4 | 12.6 | 7.7 | |
| A whole batch | 54/95 | | 87/188 | 51/84 | 35/60 |
| Close to a proof cosigned by 20 | 387/646 | 334/502 | 253/535 | 212/313 | 200/280 |
| Close to the last of 30 cosignatures | 1,100/26,600 | 15,860/37,454 | 381/1,014 | 316/800 | |
| One proof | 33/724 | 34/137 | 30/559 | 22/112 | 15/30 |
| An auditor's cores | | 0.77 to 1.43 | 0.25 to 0.42 | | |
| An auditor's writes, MB/s | | 32 to 36 | 4.3 to 8.6 | | |
| A ledger node's writes, MB/s | | 97 | 101 | | |

## A. Where the time goes

The load is 50,000 skewed changes every 500 ms, with 30 auditors, and 20,000 proofs a second from another machine. Whole has 140 batches, with the exchange asking for the proofs, and its leader was on the busiest host. Of five machines, 90% means the last.

| Phase | Least | Half | 90% | Last | Whole, p50: half; last |
|---|--:|--:|--:|--:|--:|
| Close at ledger nodes | 3.1 | 3.7/21 | | 7.6/30 | 41; 58 |
| Result computed | 3.1 | 7.9/27 | | 17/52 | 70; 145 |
| Seal committed | 4.8 | 14/55 | | 18.5/63 | 79; 111 |
| Published | 5.6 | 20/78 | | 25/85 | 85; 145 |
| **Root at the exchange** | **7.1; whole 13.7** | **21.3/81** | | | **87/188** |
| Delta at relays | 14 | 40/99 | | 56/177 | 112; 120 |
| Provable at proof servers | 10 | 83/265 | | 255/804 | 142; 416 |
| Delta at auditors | 66 | 130/242 | 185/431 | 239/775 | 208; 329 |
| Replayed | 66 | 144/260 | 225/450 | 309/797 | 227; 397 |
| Cosignature back | 116 | 198/319 | 282/502 | 369/917 | 280; 463 |
| **Cosigned proof** | **120** | **253/535** | | | **340/581** |
| Known to be stored | | 631/925 | | 679/1,515 | 709; 819 |

The least is a bound, from the best that each part did during the run: 3.0 for a round trip, 0.15 for a sync, 4.1 for a write to etcd, and 218 MB/s for a link.

| Role, until 90% had finished | Mean time | Computing | Sending or receiving | On disk | Waiting | Finished |
|---|--:|--:|--:|--:|---|--:|
| Ledger nodes | 29 | 19% | 0% | 3% | 22% for peers, 23% for the anchor, 19% for the close | 14% |
| Relays | 64 | 1% | 29% | 0% | 35% for the root, 10% for its source | 25% |
| Proof servers | 274 | 42% | 6% | 5% | 8% for the root, 6% for its source | 33% |
| Auditors | 241 | 23% | 13% | 1% | 25% for the relay and the distance, 9% for the root | 30% |

| Who was last | Cause | Evidence |
|---|---|---|
| Slowest 5% of roots | The anchor, and the hosts | Of the 51, the longest part was etcd's write in 28, the exchange's hops in 11, and computing with stolen cores in 4 |
| A ledger node | Waiting for the leader, or a slower machine | In 111 batches, one had 2.7 cores stolen |
| A relay | A slower machine | One was last in 254 batches, with 0.7 of its two cores stolen |
| A proof server | A slower machine | One was last in 741 batches, by 234, with 4.75 cores stolen while it worked. That is the proofs' p99 |
| Auditors | Slower machines | Three cost the most, by 160 to 250. Two had over a core stolen, and for the third no meter says why |

## What stands between each figure and twice its limit

| Figure | Twice its limit | What is in the way |
|---|--:|---|
| A streamed root, 21 | 14 | Three trips in turn: to the leader and back, to a majority for its results, and to etcd. A trip's median is well above its best on shared hosts. [One round less](one-round-for-a-root.md) was built, and makes a safe history unsafe. Its p99 follows the floor's, which is 16 |
| A whole batch, 87 | 27 | The leader had the rows after 19, and its result after 45. The majority's came at 65. Hashing cannot end before the last row has come, and it stretches with each stolen core |
| A cosigned proof, 253 | 240 | The way from the root to an auditor took 88, and was the longest part in 835 batches. It has 50 of distance, and a relay's link carries six deltas of 2 MB in turn. Replay took 54 |
| One proof, 30 | 6 | A fresh answer waits for a round among the ledger nodes and a read of the anchor, which were kept for safety. The tail is one slow server's replay |
| Three sites, 54 | 36 | See below: etcd's bare write took 30 to 49 |
| A ledger node's 5.5 µs for a change | 2 | In [its profile](written-bytes.md), SHA-256 is two fifths. A prototype with records in place took 3.0, but its start would read and hash everything |

## B. Slow machines, sites and the past

One load of 800 s had these in turn, with the exchange asking for 20,000 proofs a second. None of its 16 million proofs failed, and their p99 was 655.

**A slow machine.** Each was slow for 25 s. A cell has the median and the worst of its seconds' worst times. Calm spells in between ranged as widely as most rows, so **this run cannot show a rise of under a quarter.** No root was late.

| Slow | Root | Cosigned proof | A second's p99 of proofs |
|---|--:|--:|--:|
| Nobody, in ten spells | 20 to 46; 40 to 162 | 272 to 326; 328 to 525 | 56 to 431; 61 to 781 |
| The leader, on three cores | 44; 91 | 321; 475 | 269; 1,127 |
| Another ledger node, on three cores | 34; 64 | 287; 443 | 353; 626 |
| A relay, on one core | 28; 49 | 266; 431 | 288; 620 |
| A proof server, on three cores | 29; 39 | 282; 426 | 159; 402 |
| An auditor, on one core | 116; 246 | 426; 602 | 202; 356 |
| A following ledger node's disk, at 100 operations and 20 MiB a second | 52; 118 | 318; 540 | 137; 525 |
| A proof server's disk, likewise | 31; 54 | **559; 671** | 80; 1,029 |
| A relay's disk, at 20 and 2 | 26; 90 | 310; 559 | 117; 497 |
| An auditor's disk, likewise | 51; 99 | 343; 597 | 124; 358 |

No root waits for an auditor, so that row is the hosts' doing: the leader gave up the lead for its slowness at that time. A proof server with a slow disk does double the time to a cosigned proof.

**Three sites,** 12, 20 and 30 ms apart. The distances were set during the run, with the leader in the farthest site and etcd's leader in the second. Roots then took about 145, and **the lead did not move for 290 s.** It moved 10 s after a cut had healed. Why it waited was not traced.
With both leaders in the exchange's site, a later load of 240 batches took **53.5/105**. A majority's results came at 17 and the anchor's answer at 45. Eight bare writes to etcd took 30 to 49 just after, with 0.9 of its leader's two cores stolen.

| For 25 s, in the exchange's site | Proofs that failed | Worst second's p99 of a proof | Worst root |
|---|--:|--:|--:|
| Its servers are cut off in silence | 0 | 888 | 298 |
| They come back | 0 | 1,116 | 253 |
| They are slow: 150 to 200 ms more, and 2% lost | 0 | 2,349 | 2,949 |

The slow spell made 25 roots late, since the leader was there until it handed over. While the site was cut off, a cosigned proof took 4.3 s, which was not traced either.

**A past portfolio** of 200 assets took 4.2 and 5.7 s from a proof server that [read through all four MinIO servers](past-portfolios.md), and 6.6 and 6.7 from one that kept to one. There was no other load.

## C. A million changes a second for 30 minutes

Batches had 500,000 uniform changes and were streamed. There were four proof servers in two key ranges, four keepers, four relays, a MinIO of twenty, and six auditors of which four had to cosign. Three auditors had 4 cores and 16 GiB, and three twice that. The exchange asked for 20,000 proofs a second, and the leader was killed after twelve minutes.

**All 3,600 batches were published and cosigned, and the last root was the model's.** Of 36 million proofs, 1,110 failed, 1.6% said `stale`, and none was wrong. A root took 152 at the median, and 382 were late. A cosigned proof took 4.5 s at the median, against a target of 2 s for all.

| Role | µs a change | Bytes a change | Level? |
|---|--:|--:|---|
| Ledger node | 5.5 to 6.1 | 330 to 410 | Three were. Two had 1.4 and 2.8 cores stolen, and were seen 170 and 575 batches behind |
| Proof server, for half of the keys, with its proofs | 5.6 to 6.6 | 150 | Yes, in 21 GiB of heap |
| Open auditor, 4 cores | 3.3 | 150 | Yes |
| Open auditor, 8 cores | 2.5 | 150 | Yes |
| Blind auditor, 8 cores | 2.4 to 2.6 | 200 | Yes |
| Blind auditor, 4 cores | | | **No.** They began 13 to 30% too slow, on three cores. Once far behind they received only 22 MB/s, on half as many, and fell up to 2,657 batches behind |
| Keeper | | | **No.** Small blocks were 10 to 43 s behind for ten minutes, and 480 s near the end |

- **Ledger nodes have no slack.** They need 5.5 of eight cores, so one whose host takes more than two falls behind. When the leader was killed, the majority needed such a node, and roots were up to 20 s late for three minutes. Nearly all failed proofs were then.
- **Keepers wait for the store.** Each used a sixth of a core and read 36 MB/s, with its window at 38 reads or more. They packed the medium block too. Ten minutes after the load, the oldest missing block was still 535 s old. So even an idle store gave a small block only about as fast as the flood had filled one.
- A first attempt asked for proofs from another machine, whose generator could not keep its model of the books up to date. It was stopped after 140 s.

## Method

The ledgers ran on virtual AMD EPYC machines, by [`bench/machines`](../bench/machines/README.md), each with an etcd of three and a MinIO of its own. Sections A and B had 51 machines, and C had 47. All builds were release builds, each with its own generator. Between the two builds of A, every machine was wiped and the ledger founded again.
The exchange, users, ledger nodes and proof servers had 8 cores and 32 GiB, auditors and keepers 4 and 16, and the others 2 or 3 cores. Each had 24 GB of disk, and ledger nodes and proof servers another 8. Traffic crossed tunnels that use the machines' own cores. Auditors were 100 ms away.
The new generator leaves a slow proof server, as the new clients do. The release has a few fixes more than `ae31a8f3`. Only one is for speed, and saves a twentieth of an auditor's start.
