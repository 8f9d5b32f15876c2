# Where the time goes: the third table, at `57a9a0c1`

**With etcd, close to root took 16.1/42 ms, and close to a cosigned proof 213/423.** On a MinIO of four a root took 85/490, which is under that MinIO's bare calls.
A pin was served after 220 s, and two servers answered 2,500 whole checks a second at it, but not 5,000.

Times are ms, as p50/p99. Each case ran once, on other machines than [the second table's](where-the-time-goes-3f7db251.md). Hosts took up to a third of a machine's eight cores for minutes ("stolen"), so small differences mean nothing.

| What | At `3f7db251` | Now | Floor in this run | Target |
|---|--:|--:|--:|--:|
| Close to root, streamed, with etcd | 16.7/61 | 16.1/42 | 4.9/14, with no anchor | 12/25 |
| A whole batch | 54/114 | 56/102 | 22/46 | 35/60 |
| Streamed, with the anchor in a MinIO of four | 114/969 | 85/490 | 90 to 113 for its bare calls | Those, and 10 more |
| Close to a proof cosigned by 20 | 221/355 | 213/**423** | 116 | 200/280 |
| Close to the last of 30 cosignatures | 252/839 | 263/**1,282** | 113 | |
| One proof | 20/178 and 22/106 | 18/40 and 26/83 | About 9 | 15/30 |
| Calls to etcd a second | 402 | 151 | | 200 |
| Whole checks a second at a pin | | 2,500 | | 5,000 |

## The questions

One machine cannot answer them. The nodes hold about 700 GB between them, and their links, disks and cores must be their own.

1. Since the second table, followers take a batch from the first source that has it, the lead leaves slow cores, and slots go through etcd's quickest member. How far are a root and a cosigned proof from their floors now?
2. With [a slot's calls repeated](minios-locks.md), how far is a root on a MinIO of four from that MinIO's bare calls?
3. How long does [serving a pin](served-pins.md) take at 300 million entries, and do two servers then answer 5,000 whole checks a second at it?
4. Does every role stay level at a million changes a second for minutes, with the leader killed once? That tests [parallel packing](packing-a-million.md), [giving up restart caches](written-bytes.md) and [the longer fingerprint](leaves.md).

## A. Where the time goes

The load is 50,000 skewed changes every 500 ms, with 30 auditors, and 20,000 proofs a second from two other machines. Times run from the scheduled close. Of five machines, 90% means the last.

### The anchor in etcd

Streamed has 1,010 batches. Whole has 100, and ran while the proof servers copied a pin, with the exchange asking for the proofs.

| Phase | Least | Half | 90% | Last | Whole, p50: half; last |
|---|--:|--:|--:|--:|--:|
| Close at ledger nodes | 1.8 | 2.9/8.1 | | 6.4/35 | 33; 39 |
| Result computed | 1.8 | 6.0/12 | | 16/88 | 45; 61 |
| Seal committed | 2.8 | 11/21 | | 16/72 | 50; 57 |
| Anchored | 3.9 | 15/40 | | 21/88 | 54; 62 |
| Published | 3.9 | 15/40 | | 21/88 | 54; 62 |
| **Root at the exchange** | **4.8; whole 11** | **16.1/42** | | | **56/102** |
| Delta at relays | 12 | 35/77 | | 46/139 | 67; 78 |
| Provable at proof servers | 8.1 | 59/99 | | 68/143 | 101; 134 |
| Delta at auditors | 63 | 117/243 | 168/586 | 192/1,223 | 155; 239 |
| Replayed | 63 | 123/255 | 178/593 | 208/1,227 | 159; 273 |
| Cosignature back | 113 | 175/308 | 231/645 | 263/1,282 | 212; 336 |
| **Cosigned proof** | **116** | **213/423** | | | **273/393** |
| Known to be stored | | 609/705 | | 674/1,341 | 648; 679 |

The least is a bound, from the best that each part did during the run. A root needs the exchange's round trip, and the longer of a write to the anchor and a sync with a trip to a majority.

| Part | Best | Bare, at the median |
|---|--:|--:|
| A round trip | 1.7 | 1.8 to 4.3 |
| A sync | 0.15 | 0.2 to 1.3 |
| A write to etcd; a read | 3.1 | 6.0 to 7.6; 5.9 to 7.4 |
| A link, in MB/s | 236 | 60 to 190 |
| Hashing a node, in ns. A batch needs 730,000 | 18 | |

- **A streamed root is still mostly trips,** at 3.3 times its floor. The exchange's two hops take 4, computing 2.7, a follower's result 3.1 and the slot's write 6.1.
  That write's mean was 6.8, which is a bare write's. So going through etcd's quickest member gained nothing that shows here.
- **A whole batch hashes after it has arrived,** as before. Receiving it takes the leader 22.
- **Deltas reach relays sooner:** 19 after the root where it was 26, and the last relay 29 where it was 45.
- **Half of the auditors are 14 sooner, and the last tenth 22 later.** Sending first to the quickest is meant to do that. A cosigned proof gained 8 at the median, and lost 68 at p99.
- **Proofs:** none of 10.1 million failed, was stale or took a second. The slower of the two generators had two cores stolen or a longer round trip than the other.

### What machines did until 90% had finished

| Role | Mean time | Computing | Sending or receiving | On disk | Waiting | Finished |
|---|--:|--:|--:|--:|---|--:|
| Ledger nodes | 25 | 21% | 0% | 3% | 16% for the close, 16% for peers, 15% for the anchor | 29% |
| Relays | 52 | 1% | 36% | 0% | 29% for the root, 9% for its source | 24% |
| Proof servers | 73 | 46% | 14% | 4% | 21% for the root, 8% for its source | 7% |
| Auditors | 212 | 16% | 20% | 1% | 7% for the root, 27% for the relay and the distance | 29% |

Over the whole run, a ledger node used 1.1 cores, a proof server 1.3, a relay 0.12 and an auditor 0.23. At the median, 0.8, 0.3, 0.1 and under 0.1 were stolen.
The longer fingerprint took a blind auditor from 1.5 to 2.3 µs a change, which is an open one's.

### Why the last were last

| Who | Cause | Evidence |
|---|---|---|
| Slowest 5% of roots | The anchor | Its write was the longest part in 45 of 51, at a mean of 20. One node led throughout, with 0.2 cores stolen, so leaving slow cores was not tested. |
| Ledger node | A slower machine | One was last in at least 423 batches, with 3 to 3.8 cores stolen. |
| Relays | A slower machine; not known | One had 0.6 of its two cores stolen. Two others took 30 and 36 where the median took 18, and no meter says why. |
| Proof servers | A slower machine | The later one took 53 against 41 in 401 batches, with 0.7 cores stolen. |
| Auditors | Not known; a relay | Two were last in 195 batches, by 110 on average, with no cores stolen. In eight batches one waited 1.1 s for its relay to begin. |

### The default anchor, in the store's MinIO

| | Batches | Close to root | Worst | Over 500 | Cosigned proof | One proof | Changes of leader |
|---|--:|--:|--:|--:|--:|--:|--:|
| At `3f7db251` | 200 | 114/969 | 1,234 | 10 | 315/1,266 | 27/2,257 and 37/2,953 | Some |
| Now | 160 | 85/490 | 709 | 1 | 310/829 | 24/390 and 45/602 | 0 |

Seals were committed at 10.6, and the anchor took 69 at the median. MinIO got 4.2 tags for a slot, less the probe's 0.8, and 252 reads a second. Another machine made a slot's three calls bare, 120 times in the same seconds, with no repeats:

| Call | p50 | p90 | Worst |
|---|--:|--:|--:|
| Create | 24 to 29 | 47 to 49 | 101 |
| Tag | 35 to 50 | 289 to 301 | 431 |
| Read | 16 to 18 | 29 to 30 | 72 |
| All three | 90 to 113 | 337 to 357 | 536 |

So a root now beats the bare calls, which were themselves 20 quicker than last time. No proof failed, was stale or took a second.

## B. A served pin

The copy took 15.3 GiB, and a machine had 24 GB of disk. So each server's own segments were moved to a file system in memory, which took the page cache's place, and `spare_percent` was 30. That left about 5 GiB to cache the copy.

**`pin --serve` took 220 s,** for batch 1,000 of 1,170. One server was done in 167 s, and read 88 MB/s from the store. The other had 2.4 cores stolen, and read 58. Copying used 0.6 to 0.7 cores.
The usual load ran for 125 of those seconds, with the exchange asking for the proofs.

| Beside the usual load | Checks answered a second | Failed | One check | Close to root | One usual proof | A server's cores; stolen | Its disk's reads a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| Copying, 75 s | | | | 16.8/27 | 22/70 | 2.2; 0.2 and 2.4 | |
| 2,500 checks a second, 20 s | 2,496 | 0 | 31/74 | 20/30 | 23/48 | 2.6; 0.5 and 1.8 | 7,300 |
| 5,000 checks a second, 30 s | 4,402 | **3,239** of 150,000 | 1,447/6,296 | 18/33 | 38/139 | 3.3; 1.1 and 2.8 | 15,900 and 10,400 |

**5,000 was missed.** The server with 2.8 cores stolen made a third fewer reads than the other, and its threads waited for a core three times as long as they ran. So cores probably gave way before the disk. No answer was wrong, and no usual proof failed.
