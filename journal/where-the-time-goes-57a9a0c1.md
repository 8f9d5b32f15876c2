# Where the time goes: the third table, at `57a9a0c1`

**With etcd, close to root took 16.1/42 ms, and close to a cosigned proof 213/423.** On a MinIO of four a root took 85/490, which is under that MinIO's bare calls.
A pin was served after 220 s, and two servers answered 2,500 whole checks a second at it, but not 5,000.

**A million changes a second is not held.** Auditors were seconds behind from the start. After two minutes proof servers outgrew their memory, and after three so did ledger nodes.
Later, both open auditors were killed for lack of memory, and a restarted proof server took ten minutes to be level. No answer was wrong, no node halted or panicked, and the root after 2,555 batches was the model's.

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
| A million changes a second | 40 s, with two auditors behind | Ledger nodes for 150 s, proof servers for 120, and auditors behind | | 30 minutes |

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
- **Proofs:** none of 10.1 million failed, was stale or took a second. The slower of the two generators had two cores stolen.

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

Seals were committed at 10.6, and the anchor took 69 at the median. MinIO got about 3.5 tags for a slot, and 252 reads a second. Another machine made a slot's three calls bare, 120 times in the same seconds, with no repeats:

| Call | p50 | p90 | Worst |
|---|--:|--:|--:|
| Create | 24 to 29 | 47 to 49 | 101 |
| Tag | 35 to 50 | 289 to 301 | 431 |
| Read | 16 to 18 | 29 to 30 | 72 |
| All three | 90 to 113 | 337 to 357 | 536 |

So a root's median is now under the bare calls', which were themselves about 20 quicker than last time. No proof failed, was stale or took a second.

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

## C. A million changes a second

Batches had 500,000 distinct, uniform changes and were streamed, with etcd and six auditors. Four cosignatures were enough. The exchange also asked for 20,000 proofs a second.
MinIO got a second pool of eight machines, and two thirds of each new disk was still free at the end. **The store's room did not end these runs.**

### With default settings, for 20 s

Roots took 52/135. Auditors replayed 340,000 to 530,000 changes a second on about one core, and received 28 to 45 MB/s. A cosigned proof took 11.8 s. That is the link's limit again, so **the runs below have send buffers of 32 MiB on relays.**

### With larger buffers, for 335 s

It was meant to last 780 s, and was stopped by hand. The leader was killed at 243 s. Roots and cosigned proofs are given as the median second's worst, and the worst of all.

| Seconds | Close to root | Cosigned proof, s | Proofs failed; stale | Heap of a proof server; of a ledger node, GiB | What gave way |
|---|--:|--:|--:|--:|---|
| 0 to 60 | 61; 217 | 8; 12 | 26,820; 0 | 13.6; 14.2 | Blind auditors; proof servers' cores |
| 60 to 120 | 64; 245 | 11; 15 | 0; 2,003 | 16.2; 15.1 | Two blind auditors' disks |
| 120 to 180 | 71; 2,716 | 15; 24 | 59,662; 927,307 | 16.7; 15.5 | Proof servers' memory |
| 180 to 240 | 1,538; 6,603 | 41; 62 | 447,200; all | 16.8; 16.0 | Ledger nodes' memory |
| 240 to 335 | 37,700; 43,876 | 91; 122 | 936,698; all | 16.8; 16.1 | The leader was killed |

1. **The heap outgrows its budget, and pushes the segments out of the page cache.** By `budget.rs` it has 13.5 GiB beside 14 GiB of segments. It grew for 150 s, which is a cycle of compaction, so a run of 40 s could not show it.
   Past 16 GiB, a node took 9,000 to 19,000 major faults a second and replayed as few as 330,000 to 410,000 changes. Neither proof server came back under load. Three of five ledger nodes got there. What holds the extra 3 GiB was not found.
2. **A blind auditor needs more than 24 GB of disk.** Its segments take 19.2, and its logs filled the rest. Two logged "no storage space", and fell over 50 s behind. One stayed within 8 s, as did both open ones until the kill. None was short of cores.
3. **The kill stopped roots for 27 s.** Another node led within a tenth of a second, but two of the four that were left were 32 and 105 batches behind. The killed one was level in 61 s, having no restart cache.
   It first fetched 37 batches that its own archive lacked, and why was not found.
4. **`stored` trailed by 2 or 3 batches** on most nodes for 120 s, which is the target. The node with the most cores stolen learnt of it up to 33 s late. Later every node saw 10 s or more.
5. **Packing kept the pace, about 100 s behind.** One small block took 83 s, across a change of leader. The next five took 29 to 37 s each, and one is due every 32. `keeper_behind_seconds` only counts how long the keeper has been busy, so it rose throughout.

These are from 60 to 120 s, when ledger nodes and proof servers were level and had given up their restart caches. Each is the median machine's whole process.

| Role | µs of CPU for a change | Target | Bytes written for a change | Cores stolen, median; most |
|---|--:|--:|--:|--:|
| Ledger node | 5.0 | 3 | 365 | 0.15; 1.7 |
| Proof server, with its proofs | 5.5 | | 188 | 0.3; 0.5 |
| Open auditor | 2.3 | 3.3 | 153 | 0.06; 0.06 |
| Blind auditor | 2.8 | 2.5 | 207 | 0.1; 0.15 |
| Relay | 0.44 | | 50 | 0.1; 0.2 |

The target for bytes is 150. Ledger nodes wrote over twice [the 156 of the engine alone](written-bytes.md), and why was not measured.

### With less memory to plan for, for 200 s

To test the first cause, all ledger nodes and proof servers were killed, and started with `memory_mib = 28500`, which is 3.6 GiB less. Three ledger nodes were ready in 54 s. The load began 215 s after the kill.

- **Ledger nodes held the rate.** Heaps stayed under 13.6 GiB, with under 30 major faults a second. The one with 1.8 cores stolen stayed within 4 batches, and another fell 15 behind and came back.
  A change took 5.8 µs and 343 bytes. Roots took 177/600, since followers were slow to agree while they also packed and fed the proof servers.
- **Proof servers never came back in time, so all 4,000,000 proofs failed.** One took 191 s to restore, mostly fetching and replaying a cycle of deltas, and then replayed 640,000 changes a second. It was level after 604 s, which was 190 s after the load had ended.
  The other's restore was overtaken: it began again, and was not level after 614 s. Both lost their relay's connection three times while restoring. So the setting was not tested on a level proof server.
- **The kernel killed both open auditors for lack of memory,** at 63 and 141 s, with 15.2 GiB of heap. They had default settings. One restarted in 92 s.
  Blind auditors replayed 960,000 to 997,000 changes a second, and stayed up to 13 s behind. All six were level with the right root at the end.
- **Packing was level 66 s after the load.** Small blocks took 41 to 52 s each beside a medium block, and ended up to 100 s late. The medium block had about 340 million changes, and was done 433 s after its last source.

## Next, in order

1. Keep a node's heap inside its budget in a flood, on auditors first, since they are killed. Shorten the cycle by the memory that is really in use, and not by the plan.
2. Let a proof server restart in a flood. Without caches it needs a cycle of deltas from others, and cannot catch up. This is the price of [giving caches up](written-bytes.md).
3. Raise `tcp_wmem` on relays in the package. Size a blind auditor's disk for a flood at over 24 GB.
4. Find why an auditor now waits up to a second for its relay. The last cosignature's p99 rose by half.
5. Run 5,000 checks at a pin on machines with their own cores, and room on their disks.

## Method

A and B used 52 virtual AMD EPYC machines with 234 cores, and C used 35. In all it took **143 core-hours** and 44 minutes. The programs were release builds with no patch. The tables are from `bench cluster --table`, and from each machine's counters.

The exchange, two users' machines, ledger nodes and proof servers had 8 cores and 32 GiB. Auditors and MinIO's first four machines had 4 and 16, and the others 2 cores. Each had 24 GB of disk.
Ledger nodes kept their deltas, and proof servers their last batches, on another 8 GB. Traffic crossed tunnels that use the machines' own cores. Auditors were 100 ms away.

**Not run:** `3f7db251` in turn on these machines; the outages; MinIO without proofs; any rate between the usual one and a million, so the highest that lasts is not known; 30 minutes.
