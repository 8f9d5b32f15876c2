# Where the time goes: the first table, at `76499c28`

**No answer was wrong, and no node halted or panicked.** 33.9 million proofs were checked, and the root after 2,811 batches was the model's.
**With the default anchor, in a MinIO of four machines, no root was published while users asked for proofs.** With etcd, close to root took **24/58 ms**.

Times are ms, as p50/p99. Each case ran once. Hosts took up to five of a machine's eight cores ("stolen"), which shapes most tails.

## A. Where the time goes

The load is 50,000 skewed changes every 500 ms and 20,000 proofs a second, with 30 auditors. Times run from the scheduled close. Of five machines, 90% means the last.

### The anchor in etcd

Streamed has 480 batches, and whole has 100.

| Phase | Least | Half | 90% | Last | Whole, p50: half; last |
|---|---|---|---|---|---|
| Close at ledger nodes | 2.2 | 3.8/16 | | 12/81 | 20; 61 |
| Result computed | 2.2 | 7.0/20 | | 33/175 | 40; 197 |
| Seal committed | 5.9 | 12/25 | | 21/145 | 45; 119 |
| Anchored | 10.7 | 20/40 | | 35/176 | 51; 198 |
| Published | 10.7 | 20/40 | | 37/176 | 51; 199 |
| **Root at the exchange** | **12; whole 27** | **24/58** | | | **54/95** |
| Delta at relays | 22 | 52/134 | | 151/447 | 83; 222 |
| Provable at proof servers | 21 | 66/104 | | 235/495 | 96; 289 |
| Delta at auditors | 70 | 126/207 | 265/693 | 306/15,900 | 160; 331 |
| Replayed | 78 (155) | 233/365 | 418/742 | 713/26,100 | 268; 598 |
| Cosignature back | 128 (205) | 286/422 | 476/891 | 1,100/26,600 | 323; 673 |
| Proof cosigned by 20 | 139 (216) | 387/646 | | | 434/656 |
| Uploaded | 22 | 161/433 | | | 215 |
| Known to be stored | 22 | 651/1,099 | | 708/2,091 | 716; 813 |
| One proof | 9 | 33/724 | | | 27/481 |

The least adds up these measured medians:

- A round trip takes 2.2 ms and a sync 0.4. A root needs five trips and two syncs, two and one of them for etcd. A proof needs four trips.
- A link carries 160 MB/s, and a delta has 0.7 to 1.7 MB.
- SHA-256 takes 19 ns a block, and a change needs 32 blocks.
- Brackets are for a blind auditor of 16 GiB, whose 7,700 reads a batch take 93 ms at 83,000 a second.
- `bench floor`, which has no seal or anchor, gave 4.5/14 streamed and 19/66 whole.

### What machines did until 90% had finished

| Role | Mean time | Computing or sending | Disk | Waiting | Finished |
|---|---|---|---|---|---|
| Ledger (four of five) | 22 | 18% computing | 15%, alongside | 27% for the close, 19% for peers, 33% for the anchor | 3% |
| Relay (four of five) | 99 | 34% receiving and passing on | 1% | 20% for the root, 14% for its source | 32% |
| Proof server (both) | 238 | 28% replaying, 17% receiving | 0 | 8% for the root, 11% for its relay | 36% |
| Auditor (27 of 30) | 441 | 33% replaying, 9% receiving | 1% syncing; 3% stalled, within replay | 5% for the root, 16% for the relay and the distance | 37% |

### Why the last were last

| Who | Cause | Evidence |
|---|---|---|
| Slowest 5% of roots | The exchange's hops | 29 of their 49 ms were between exchange and leader. Inside the ledger, roots took 16/33. The exchange also ran the users, with 1.6 cores stolen. |
| Ledger node | Slower machine | One was last in 378 of 480 batches, with 3.6 cores stolen. Computing took 2.5 ms unhindered, and 24 with over 1.5 stolen. |
| Relays | Slower machine; waiting | One had 1.2 of two cores stolen. Another kept following the slow ledger node, delaying its six auditors and a proof server. |
| Proof server | Both | It had 3.6 cores stolen, and followed that relay. |
| Auditors, usually | Slower machines | Header to replayed took 134 ms unhindered, and 397 with over 1.5 cores stolen. |
| Auditors, at worst | Slower disks | One disk's reads went from 1 ms to 78, and it was 27 s behind. Another was 12 s behind. Both recovered. |

Auditors of 16 GiB also have more work. On quiet machines an open one needed 126 ms from header to replayed, against 41 with 8 cores and 32 GiB.

### The default anchor, in the store's MinIO

| Proofs a second | Batches | Close to root |
|---|---|---|
| 20,000 | 80 | **None for 40 s, until proofs stopped.** Then 2.3 batches a second, so 12 were unpublished when the run gave up |
| 100 | 30 | None for 16 s, until proofs stopped |
| 10 | 30 | 930/2,400 |
| 0 | 160 | 3,300/12,100, on a MinIO with 4.7 of 16 cores stolen |

In that last run, the p50 for half and last was: computed 1,118 and 1,131; sealed 1,876 and 1,884; published 2,746 and 2,747; provable 2,813 and 2,886; cosignature back 3,132 and 8,204.
Ledger nodes computed for 1% of the time. Otherwise they awaited the anchor, for that batch or earlier ones. Its writes took 300 to 400 ms, and a bare write took 93/345. So that row may be peculiar to these hosts.

**The stall under proofs is not the hosts' doing.** For each round of freshness, the ledger nodes read the next slot's name, and those reads starve its write. A bare test of that MinIO, without Rootbook, gave:

| Clients reading in a loop | Four writes, ms |
|---|---|
| None | 27 to 38 |
| Five, of another name | 30 to 60 |
| One, of the same name | 24 to 1,501 |
| Five, of the same name | All over 3,000 |

It also reproduces on one machine with the unpatched build: four MinIO processes as one store, 200,000 entries and 1,000 proofs a second.

## B. The limits

Changes were uniform, in 50 s steps, with etcd, six auditors and 20,000 proofs a second.

| Changes a second | Close to root | Proofs failed; stale |
|---|---|---|
| 100,000 (30 s) | 34/71 | 0; 0 |
| 200,000 | 46/82 | 0; 0 |
| 400,000 | 41/69 | 0; 0 |
| 700,000 | 89/224 | 2%; 3% |
| 1,000,000 | 2,700/8,900 | 0.5%; 45% |

| Role | First falls behind at | What it is doing then |
|---|---|---|
| **Open auditor, 4 cores, 16 GiB** | **200,000**; manages 160,000 to 205,000 | Uses 3 cores, one in the kernel, and 35,000 to 58,000 reads a second |
| **Blind auditor, likewise** | **200,000** (one of two); manages 130,000 to 210,000 | Uses 2.5 cores, half in the kernel, and up to 92,000 reads a second. Stalled on disk a quarter of the time |
| Packing | Between 400,000 and 700,000 | A block is due every 32 s. It took 24 s at 400,000, and 100 at 700,000. The keeper's thread uses under 0.2 cores |
| Blind auditor, 8 cores, 32 GiB | 700,000; managed 610,000 | Replays nearly all the time, yet on only 3.3 cores |
| Proof server | 700,000 | Stays about a second behind on 5.5 cores. Answering threads wait for a core longer than they run |
| Ledger node | 1,000,000; manages 800,000 | Uses 5 to 6.4 cores, mostly hashing, with compaction in arrears. Two with 3.6 and 4.9 cores stolen fell behind at 700,000 |
| Store upload | 1,000,000 | Objects of 25 MB take 0.7 to 2.2 s. `stored` trails the root by up to about 10 s |
| Relay | Only with a core stolen, at 1,000,000 | The others use half a core, and receive a batch in 0.3 s |
| Open auditor, 8 cores, 32 GiB | Never | Follows 840,000 on 2.7 cores |

At 700,000, restart caches reached 8.9 GB and nearly filled the ledger nodes' disks. So the million ran without them on the 32 GiB machines, which flatters it.

| Proofs asked a second | Served | Outcome |
|---|---|---|
| 50,000 | 49,000 | 1.2% failed, with p99 about 3 s |
| 50,000, with more connections | 50,000 | 81/965; six failed |
| 100,000 | 66,000 | 29% failed |
| 100,000, newest root only, more connections | 76,000 | 18% failed. One server gave 50,000, and the other, with 3.4 cores stolen, 26,000 |
| One server, flat out | 55,000 | 60/300, on 4.9 cores |

No server used all its cores, so that ceiling was not found. Requests queued for connections, and were refused at the limit for past batches.

## C. Proofs under faults

These ran at the usual load, with etcd and six auditors.

| Fault | Failed | Slow (over 1 s) | Stale | Notes |
|---|---|---|---|---|
| None, in A | 214 of 4.8 million | 5,925 | 0 | Cause 1 |
| One proof server killed | 0 | 0 | 0 | Its start took 8.0 s; the target is 6 |
| One cut off silently for 20 s | **92,360** | 141,765 | 28,805 | Causes 2 and 1. The stale ones came as it caught up |
| Leader killed | 0 | 0 | 0 | The worst root took 43 ms |
| Anchor paused for 10 s | 0 | 217 | 205,476 | Roots waited 10.2 s |
| One loses power and its page cache | 0 | 6 | 0 | Its start took 8.1 s |
| Both do | 243,996 | 187,630 | 0 | Starts took 9 s and, on a slow disk, 48. Cause 3 |

Proofs fail while a server is up for three reasons:

1. **A late request for an old root falls out of the window.** The server then rebuilds it from the store, and managed only about 3 cells a second under load. Such requests time out on both servers, hold connections, and fill the 256 places for past batches. In A, both spells of failures matched spells of rebuilding.
2. **The generator still queues for a silent server.** It avoids one for 250 ms, but each try takes 2 s. 85,469 requests expired in that queue, and 51,855 of them tried no server. The other server alone carried the whole load after the kill. So the mend in [the earlier run](runs/full-size.md) is not enough.
3. **A cold server meets a backlog.** 59,000 proofs failed in the 16 s after the first server returned, while it read its segments and its places for past batches filled.

## Method

A used 50 virtual AMD EPYC machines with 224 cores. B and C used 26 to 28, with 128 to 144. In all it took **144 core-hours** and 55 minutes.

Ledger nodes and proof servers had 8 cores and 32 GiB, relays and three etcd members 2 cores, and MinIO's machines 4. Two auditors had 8 cores. Traffic crossed tunnels, and the store was filling its 17 GB reserve during A and C.

The build had a patch of about 110 lines for timestamps. Clocks differed by up to 50 ms. They were corrected to about 0.1 ms on most machines, and 3 at worst.

**Not run:** 400 batches with the default anchor (I stopped the run without proofs early, so it has no closing report); a single MinIO or a cloud's bucket; a real balancer; a lost site; users' whole checks; relays with 30 auditors above the usual load.
