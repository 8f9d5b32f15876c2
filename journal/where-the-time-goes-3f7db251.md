# Where the time goes: the second table, at `3f7db251`

**With etcd, close to root took 16.7/61 ms, and close to a cosigned proof 221/355.** Roots go on under proofs in a MinIO of four, at about its bare pace. Proofs went on through every outage but a power cut of both servers.
Ledger nodes and proof servers held a million changes a second for 40 s. What gave way first was the link to the auditors.

No node halted or panicked. 27.0 million proofs and checks were checked, and the root after 2,840 batches was the model's. The generator called two of them wrong, [and that was its own fault](#two-faults-of-the-generator).

Times are ms, as p50/p99. Each case ran once. Hosts took up to half of a machine's eight cores ("stolen"), which shapes most tails.

| What | At `76499c28` | Now | Floor in this run | Target |
|---|--:|--:|--:|--:|
| Close to root, streamed, with etcd | 24/58 | 16.7/61 | 4.9/17, with no anchor | 12/25 |
| A whole batch | 54/95 | 54/114 | 25/66 | 35/60 |
| Streamed, with the anchor in a MinIO of four | No root | 114/969 | 121 to 125 for its bare calls | Those, and 10 more |
| Close to a proof cosigned by 20 | 387/646 | 221/355 | 116 | 200/280 |
| One proof | 33/724 | 20/178 and 22/106 | About 9 | 15/30 |
| Calls to etcd a second | | 402 | | 200 |
| Proofs failed with one server cut off for 20 s | 92,360 | 0 | | Under 100 |
| Changes a second with every role level | Under 200,000 | 400,000, for 40 s | | 1,000,000, for 30 minutes |

The first column is from other machines, where the exchange also ran the users. `bench floor` gave 4.5/14 and 19/66 there.

Three redesigns had landed since [the first table](where-the-time-goes-76499c28.md), and none had run at full size: [the slot beside the seal](anchor-beside-the-seal.md) with [one look for a round](one-look-for-a-round.md),
[auditors that keep leaves](leaves.md), and [the proof servers' handling of crowds and outages](crowds-and-outages.md).

## The questions

One machine cannot answer them. The nodes hold about 700 GB between them, and their links, disks and cores must be their own.

1. With etcd, how far are a root and a cosigned proof from their floors, and in which phases? Are they quicker than at `76499c28` on the same machines?
2. With the default anchor in a MinIO of four, under proofs, how far is a root from that MinIO's bare writes?
3. How many of the requests that were due fail through each outage? How soon is a killed auditor level, and does it fit in 16 GiB?
4. Which role gives way first on the way to a million changes a second, and what does a change cost each?

## A. Where the time goes

The load is 50,000 skewed changes every 500 ms, with 30 auditors, and 20,000 proofs a second from two other machines. Times run from the scheduled close. Of five machines, 90% means the last.

### The anchor in etcd

Streamed has 1,010 batches, and whole has 120.

| Phase | Least | Half | 90% | Last | Whole, p50: half; last |
|---|--:|--:|--:|--:|--:|
| Close at ledger nodes | 1.6 | 3.0/14 | | 6.3/34 | 30; 42 |
| Result computed | 1.6 | 6.0/21 | | 14/58 | 42; 83 |
| Seal committed | 2.6 | 12/46 | | 16/64 | 50; 75 |
| Anchored | 4.3 | 16/60 | | 20/72 | 53; 83 |
| Published | 4.3 | 16/60 | | 20/72 | 53; 83 |
| **Root at the exchange** | **5.2; whole 10** | **16.7/61** | | | **54/114** |
| Delta at relays | 12 | 43/95 | | 62/190 | 87; 117 |
| Provable at proof servers | 8.5 | 67/159 | | 94/249 | 106; 116 |
| Delta at auditors | 63 | 133/184 | 148/448 | 171/723 | 176; 221 |
| Replayed | 63 | 137/187 | 155/452 | 195/738 | 181; 245 |
| Cosignature back | 113 | 189/239 | 209/509 | 252/839 | 233; 306 |
| **Cosigned proof** | **116** | **221/355** | | | **265/375** |
| Known to be stored | | 622/880 | | 669/1,426 | 671; 745 |

The least is a bound, from the best that each part did during the run. A root needs the exchange's round trip, and the longer of a write to the anchor and a sync with a trip to a majority.

| Part | Best | Bare, at the median |
|---|--:|--:|
| A round trip | 1.6 | 1.7 to 3.8 |
| A sync | 0.15 | 0.5 to 2.1 |
| A write to etcd; a read | 3.5 | 6.5 to 10.5; 6.8 to 9.8 |
| A link, in MB/s | 257 | About 65 |
| Hashing a node, in ns. A batch needs 730,000 | 19 | |

- **A streamed root is mostly trips.** The exchange's two hops take 4, computing 2.7, a follower's result 3.2 and the slot's write 6.8. The seal is committed 3.4 before the slot is written, so it is off the path.
  The write took twice its best. etcd's two followers served 55% of its calls, and a write through one costs a trip more.
- **A whole batch hashes after it has arrived.** At the leader, receiving takes 16.5 and computing another 14.5.
- **A cosigned proof is mostly bytes and distance.** After the root, the delta takes 28 to reach a relay, or 38 by way of another relay, and 68 more to reach an auditor. It has 1.7 MB, and 2.15 for a blind auditor.
  Replaying takes 22, nearly all while the delta comes. The cosignature's way back takes 51, and the proof about 20.
- **A proof is mostly its round of freshness.** While etcd was paused, stale proofs took 2 ms. In a typical second fresh ones took 20/40. None of 10.1 million failed, was stale or took a second.

### What machines did until 90% had finished

| Role | Mean time | Computing | Sending or receiving | On disk | Waiting | Finished |
|---|--:|--:|--:|--:|---|--:|
| Ledger nodes | 24 | 19% | 0% | 3% | 19% for the close, 23% for peers, 15% for the anchor | 20% |
| Relays | 70 | 1% | 37% | 0% | 24% for the root, 10% for its source | 29% |
| Proof servers | 106 | 38% | 17% | 4% | 16% for the root, 9% for its source | 16% |
| Auditors | 178 | 15% | 24% | 1% | 9% for the root, 34% for the relay and the distance | 17% |

Over the whole run, a ledger node used 1.0 cores, a proof server 1.2, a relay 0.12 and an auditor 0.13 to 0.27. At the median, 0.9, 1.2, 0.1 and 0.1 were stolen.

### Why the last were last

| Who | Cause | Evidence |
|---|---|---|
| Slowest 1% of roots | A slower machine | Eight of the ten seconds with a root over 50 were one spell, in which the leader had 4.2 cores stolen. It then handed over, and the next leader's 490 batches took 17/36. |
| Slowest 5% of roots | Hops; the anchor | The longest part was between exchange and leader in 19 of 51, and the anchor's write in 16. |
| Ledger node | A slower machine | One was last in at least 455 batches, with 2.7 to 3 cores stolen. |
| Relays | Not known; a slower machine | Two took 45 where the median took 24, and no meter says why. One had 0.9 of its two cores stolen. |
| Proof servers | Slower machines | The later one took 84 against 49 in 690 batches, with 2.8 cores stolen. |
| Auditors | Probably lost packets | One at a time was up to 670 behind the median, before its delta was in, with no cores stolen. In the 38 seconds with an auditor over 600, relays resent 67 segments, against 17 in the others. |

My first guess for the auditors was BBR, which these machines use, and which empties its window every ten seconds. With CUBIC, 300 batches had the same tail: 206/725 for the last delta, and 221/454 for a cosigned proof.

### The default anchor, in the store's MinIO

| Proofs a second | Batches | Close to root | Worst | Over 500 | Cosigned proof | One proof | Bucket's reads a second |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 20,000 | 200 | 114/969 | 1,234 | 10 | 315/1,266 | 27/2,257 and 37/2,953 | 242 |
| 0 | 90 | 81/631 | 631 | 1 | 289/950 | | 141 |

Seals were committed at 11.5, and the anchor took 97/962. A slot is a create, [a tag](write-once-slots.md) and a read. Another machine made those three calls bare, 120 times during the run with proofs:

| Call | p50 | p90 | Worst |
|---|--:|--:|--:|
| Create | 27 to 31 | 53 to 62 | 93 |
| **Tag** | **50 to 54** | **271 to 297** | **439** |
| Read | 15 to 22 | 31 to 32 | 54 |
| All three | 121 to 125 | 351 to 354 | 542 |

So the median is MinIO's own, and the tag is the largest part of it and nearly all of its tail. The worst roots took twice the worst bare slot, and why was not found. The lead changed hands in both runs, with no fault.

**Proofs wait with a slow write.** None failed or was stale. But during six late roots, a generator got 3,300 to 5,400 of its 10,000 a second, and the median reached 3 s.

## B. Outages

These ran in turn at the usual load, with etcd and 30 auditors. One machine asked for 20,000 proofs a second, and another made 2,000 whole checks. Every request that was due is counted.

| Fault | Proofs failed | Checks failed | Stale: proofs; checks | Worst proof | Notes |
|---|--:|--:|--:|--:|---|
| One proof server killed | 0 | 0 | 0 | 272 | It was level 5 s after its start |
| One cut off silently for 20 s † | 0 | Not measured | 1,890 | 704 | The stale ones came as it caught up |
| Leader killed | 0 | 0 | 0 | 185 | The worst root took 37. The node was level in 4 s |
| Anchor paused for 20 s | **59** | 0 | 411,512; 51,915 | 7,049 | Roots waited 20.1 s |
| Auditors paused for 20 s | 0 | 0 | 0; 52,344 | 108 | The worst check took 1,241 |
| Two auditors killed | 0 | 0 | 0 | 118 | Level in 34 s open and 35 blind, of which hashing took 27 and 31 |
| Both proof servers without power or page cache | **891,072** | **81,364** | 0 | 12,067 | Starts took 37 and 58 s, and the target is 15 |

† This ran again, with the exchange asking for the proofs, because of [the generator's second fault](#two-faults-of-the-generator). The first try failed 140,721 proofs and 29,385 checks.

A restarted auditor took at most 14.4 GiB, and left 850 MiB available. The generator gives percentiles by the second, so slow requests were not counted. Leaving out the power cut and that first try, no second's p99 of proofs was over 1 s.
Three seconds' p99 of checks was, at up to 1.2 s: one with a server down, and two as the anchor was paused.

1. **A cold server catches up against its own read of the disk.** It had its batch back in 4.5 s. It then replayed with 20,000 to 30,000 reads a second, while 14 GB of segments came in at 250 to 330 MB/s.
   Catching up took 33 and 53 s, and it served nothing meanwhile. Refusing took over a core, and one host also took 3.8. The backlog needed another 15 s. It is worse than at `76499c28`, where one start took 9 s.
2. **A burst of batches still pushes a request out of the window.** The 59 failed 7 s after the anchor came back and 42 batches were published at once. Servers keep 16 spare roots, and rebuilt 14 cells in those seconds.

### Two faults of the generator

Both showed only with `--proofs-only`, and both are fixed.

- **It called two sound proofs wrong.** Its model showed a batch before it had stored all of that batch's writes. After the power cut it had 80 batches to catch up, and checked two answers against batch 2,021 while adding it.
  Making the model again gave the servers' two balances at 2,021, and the two "expected" ones at 2,020.
- **It asked the servers for headers in turn,** and waited 4 s at a silent one. Its model is only eight batches ahead, so it then counted the other server's answers as refusals.

It still counts them so while its model catches up after a late start. `--start-at` avoids that.

## C. The limits

Changes were uniform and streamed, for 40 s each, with etcd, six auditors and 20,000 proofs a second. Four cosignatures were enough.

| Changes a second | Close to root | Cosigned proof | Auditors | Packing behind, s |
|--:|--:|--:|---|--:|
| 200,000 | 18/42 | 350/1,322 | Level | 19 |
| 400,000 | 31/84 | 611/1,148 | Level | 27 |
| 700,000 | 43/93 | 6,353/11,231 | **All behind, by up to 13 s** | 35, and rising |
| 1,000,000 ‡ | 43/82 | 999/1,740 | Four level; two blind ones 4 and 11 batches behind | 10, and rising |

‡ Relays had send buffers of 32 MiB, and ledger nodes had no restart caches. So it is not the default.

Ledger nodes, proof servers and relays were level in all four. Proofs took 17 to 21 at p50. The only ones that failed were on a generator that had started late: 50,883 at 400,000 and 182 at a million.

| Role | µs of CPU for a change, at each rate | Target | Bytes written for a change | At 100,000, skewed |
|---|---|--:|---|--:|
| Ledger node | 6.7, 5.4, 5.0, 4.3 | 3 | 336, 312, 315, 193 ‡ | 9.9; 430 |
| Proof server, with its proofs | 7.2, 5.2, 4.9, 4.7 | | 300, 299, 296, 315 | 12.4; 360 |
| Open auditor | 3.0, 2.5, 2.5, 2.2 | 3.3 | 107, 103, 100, 139 | 2.2; 87 |
| Blind auditor | 2.2, 2.0, 1.9, 1.8 | 2.5 | 174, 193, 133, 157 | 1.5; 44, and 202 once it merges |
| Relay | 0.7, 0.5, 0.5, 0.4 | | 50 | 1.2; 35 |

Each is the median machine's whole process. The target for bytes is 150. A blind auditor had only 5.9 GB of disk beside its segments, so it merged early.

| What gives way | At | Evidence |
|---|--:|---|
| **The link to an auditor** | 700,000 | Three received 32 to 35 MB/s, and used at most 1.4 of four cores. Linux lets a connection have 4 MiB under way, which is about that over 100 ms. The package does not raise it. With 32 MiB they received 50 to 67 MB/s. |
| Disk room for restart caches | 700,000 | They reached 8.2 GB, and left a ledger node 1.2 GB. A proof server had as little after the million. |
| Packing | 700,000, or sooner | The keeper's thread used 0.2 cores. It was level a minute later. Runs of 40 s say little here, and nothing of larger blocks. |
| The choice of relays | 1,000,000 | They sent 233, 137, 130, 5 and 1 MB/s. A delta of 25 MB reached half of them 370 ms after its root. |

## Next, in order

1. After a power cut, serve the restored batch as stale at once, and read a slice in before replaying into it.
2. Raise `tcp_wmem` on relays in the package, or spread a delta over connections. Then run a million for 30 minutes, which needs smaller restart caches or larger disks.
3. Send fewer bytes after the root, or send them before it. Fetch a late slice from a second relay.
4. Write slots through etcd's leader, and begin before a follower's result. Hash a whole batch as it arrives.
5. On MinIO, take the tag off the path of roots and proofs, if that is safe across its power cut.

## Method

A and B used 52 virtual AMD EPYC machines with 234 cores, and C used 27 or 28. In all it took **155 core-hours** and 52 minutes. The programs were release builds with no patch. The tables are from `bench cluster --table`, and the steps from `rootbook trace`.

The exchange, two users' machines, ledger nodes and proof servers had 8 cores and 32 GiB. Auditors and MinIO's machines had 4 and 16, and relays and three etcd members 2 cores. Each had 24 GB of disk.
Traffic crossed tunnels that use the machines' own cores. The store was filling its reserve during A. Founding the ledger took 6 min 46 s, and then three minutes until every node was ready.

**Not run:** `76499c28` in turn on these machines; a lost site; a balancer; 20,000 whole checks a second; whole checks with a server cut off; more than 40 s, or 30 auditors, above the usual load.
