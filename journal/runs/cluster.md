# Performance

Every run checked every answer, and none was wrong. [engine-performance.md](engine.md) has the engine
alone. Times are in milliseconds, as p50 / p99 / worst.

## Close to published root

| What | Target, p50 / p99 | Reached, over all leaders | Met |
|---|---|---|---|
| Streamed, three ledger nodes | 12 / 22, or 1.2 times the floor | 13.2 to 14.4 / 22.5 to 22.7 | no |
| Streamed, five | the same | 11.0 to 12.5 / 14.5 to 24.9 | under two leaders of five |
| Streamed, on one machine | 4 / 7 | 6.4 / 15.9 | no |
| Whole, against 0.3.0 | 50% of its p50 | 70 to 88% | no |
| From a CSV file, against 0.3.0 | 40% | 59 to 65% | no |
| The worst root when the leader is killed; paused; cut off | 100; 250; 250 | 50; 213; 204 | yes |
| Needless elections in an hour | none | none | yes |

Unless a section says otherwise, these are at `39ac52f`, with 300 million entries, 50,000 changes every 500 ms, uniform keys, numbers for account names and TLS on every port. Ledger nodes
had AMD EPYC virtual machines of their own with 8 cores and 32 GiB, on busy shared hosts. None was picked or swapped. Traffic crossed tunnels, with BBR and round trips of about 2.3 ms.
At that commit, 32 GiB gave the tree a depth of 27. It now gives [26](../../crates/engine/src/lib.rs), which makes the engine about a sixth slower on a whole batch.

### Streamed and whole

```sh
rootbook bench cluster -c c --seconds 170 --connections 600 --streamed
rootbook bench floor a:7100 b:7100 c:7100 --seconds 25 --bytes 600000
rootbook bench cluster -c c --seconds 170 --connections 600
```

Each node led in turn. A proof server of 8 cores answered 20,000 proofs a second, which the generator asked for from a machine of the same size. Two auditors of 4 cores
followed the three nodes, and one the five. Each form has 1,020 batches with three nodes, and 1,010 with five. No root was late, and no proof stale or failed.
The last run on each cluster compared the final root with the model's. All other runs in this section had `--skip-final-root`, but for the hour.

| Ledger nodes | Leader | Streamed | Its [floor](#rootbook-bench-floor), p50 | Whole | Its floor, p50 |
|---|---|---|---|---|---|
| 3 | 1 | 13.3 / 22.5 / 32 | 6.5 | 41.8 / 57 / 161 | 13.0 |
| | 2 | 14.4 / 22.5 / 30 | 6.5 | 50.9 / 79 / 103 | 20.7 |
| | 3 | 13.2 / 22.7 / 29 | 5.6 | 42.0 / 55 / 70 | 10.9 |
| 5, on other machines | 1 | 12.0 / 24.9 / 33 | 4.9 | 44.6 / 73 / 102 | 13.0 |
| | 2 | 11.7 / 16.5 / 17 | 4.8 | 41.2 / 50 / 74 | 17.8 |
| | 3 | 11.0 / 14.5 / 17 | 4.2 | 38.4 / 46 / 50 | 16.0 |
| | 4 | 12.5 / 18.1 / 21 | 6.2 | 49.6 / 94 / 103 | 21.8 |
| | 5 | 12.4 / 16.5 / 18 | 5.8 | 43.6 / 61 / 99 | 19.4 |

The floor ran between the two forms. Its streamed p99 was 39 to 139, far above the ledger's own, for no known cause. So it is no bound on the tail.

A streamed root is 2 to 2.6 times that floor, which has four trips and one sync. The [commit](../../docs/design.md#the-commit) has six trips, and `seen` is another sync: about 8.4 ms in all. Finishing the
header takes 3. A whole batch waits mostly for the engine. [The journal](../commit-latency.md) has each stage, and what was tried.

### Uneven traffic

The same three nodes, under leader 1, with floors of 5.1 streamed and 10.6 whole. With 80 batches or fewer, the p99 is the worst.

| Traffic | Flags | Batches | p50 / worst |
|---|---|---|---|
| A fifth of the rows in the last 5 ms | `--streamed --rush 20` | 80 | 21.6 / 56 |
| A fifth of the rows on 16 entries | `--streamed --hot 20` | 80 | 12.8 / 26 |
| Every fifth batch overdraws: the others | `--streamed --reject-every 5` | 64 | 11.8 / 19 |
| The rejections | | 15 | 30 / 37 |
| 40 more whole batches are due at the first close | `--backlog 40` | 50 | All were published within 1,125 |

After that backlog, the last cosigned proof took 10.4 s, and 565 proofs were called stale.

### Against 0.3.0

The releases took turns on the same machines, each from genesis for 70 batches, with 2,000 proofs a second and one auditor. So every figure includes a cold start, and is p50 / worst.
0.3.0's generator encodes a whole batch beforehand and does not write `seen`, which favours it. Both got the same CSV files, by `--csv --program`, with `--accounts long`.

| Form | Leader | 0.3.0 | Now | Of 0.3.0's p50 | Floor, p50 |
|---|---|---|---|---|---|
| Whole | 1 | 71 / 175 | 59 / 116 | 83% | 17 |
| | 2 | 65 / 169 | 57 / 136 | 88% | 16 |
| | 3 | 74 / 172 | 52 / 137 | 70% | 16 |
| CSV of 4 MB, which packs to 2 | 1, but 3 for 0.3.0 | 201 / 378 | 130 / 256 | 65% | 47 |
| | 2 | 187 / 367 | 118 / 184 | 63% | 41 |
| | 3 | 184 / 386 | 109 / 182 | 59% | 41 |

### Failover

Streamed batches, three ledger nodes and 2,000 proofs a second. `bench/cluster/strike.py` struck whichever node led, 0 to 8 ms after a close, for 2 s. The 127 faults took one term each, and no batch had to be submitted again.

| The leader is | Faults | The root of that close, median | The worst root of the run | Target |
|---|---|---|---|---|
| Killed | 43 | 23 | 50 | 100 |
| Paused | 42 | 196 | 213 | 250 |
| Cut off | 42 | 190 | 204 | 250 |

**An hour on end**, at `6ee2e51`, held no election. Its ledger nodes had one core each, 100,000 entries and 2,000 streamed changes a batch. The 7,320 roots took 16.7 / 31 / 271.

### Distant ledger nodes

Three nodes of 4 cores, with 20 million entries. All that a node sent was delayed by half the round trip, so the exchange's round trip was half as long. Figures are p50 / worst.

| Apart | The commit's trips | Streamed, 80 batches | Whole, 30 batches | The root after each of five kills |
|---|---|---|---|---|
| 60 ms | 150 | 164 / 177 | 264 / 400 | 406 to 488 |
| 400 ms | 1,000 | 1,213 / 4,325 | 3,873 / 5,034 | Not measured |

On one machine, `bench/cluster/failover.py --round-trip-ms 400 --count 5` gave worst roots of 2,652 after a kill, 4,266 after a pause and 4,217 after a cut, with one term for each fault.

Every batch was saved. The sudden step from 60 to 400 ms cost two elections, and there were none in the 23 minutes after it, most of them idle.

### On one machine

```sh
ENTRIES=100000000 bench/cluster/pinned.sh target/release/rootbook --streamed --seconds 500 --proof-rate 5000 --skip-final-root
```

An idle AMD EPYC with 32 virtual cores, **no AVX-512** and one disk. Three ledger nodes had 8 cores each, and **100 million entries**. Under one leader, 1,000 streamed batches took **6.4 / 15.9 / 24**,
against a floor of 0.7. Finishing the header took 2.9 of that, and the seal 1.1. Whole batches have no figure here.

[The journal](../earlier-runs.md) has runs of earlier designs.

## Cosigning

From a close until a user holds a proof that 20 of 30 auditors have cosigned. 300 million entries, 50,000 changes every 500 ms and 20,000 proofs a second over plain HTTP.
Three ledger nodes, a proof server and the generator had 8 cores each, and five relays had 4. Each auditor had a machine of its own, 100 ms away, and six were open. All were AMD EPYC (Zen 5) virtual machines on shared hosts,
joined by tunnels with packets of 60,000 bytes. TCP was Linux's usual: CUBIC, slow start after idle, and buffers of 4 and 6 MB.

```sh
rootbook bench cluster -c c --seconds 25 --traffic skewed --streamed --skip-final-root --timeline seconds.jsonl
```

Three runs in turn with 0.3.0, each from genesis. Figures are p50 / worst of the last 40 batches, or of the last 20 for today's whole ones. The first batch after a start, on new connections, took 710 to 960 in both releases.

| Auditors | Batches | Root | Cosigned | Target | Every auditor, worst. The target is 500. |
|---|---|---|---|---|---|
| 8 cores, data in memory | Streamed | 20 / 33, 14 / 33, 12 / 20 | **182 / 216, 178 / 214, 172 / 214** | p99 250: met | 318, 284, 290 |
| | Whole | 52 / 76, 47 / 58, 41 / 47 | 217 / 250, 214 / 251, 206 / 238 | at the line | 657, 290, 908 |
| | 0.3.0 | 68 / 95, 54 / 88, 55 / 124 | 318 / 426, 307 / 402, 304 / 404 | | 682, 814, 869 |
| 4 cores and 16 GiB | Streamed | 9 / 25, 9 / 14, 9 / 17 | **240 / 304, 242 / 323, 231 / 302** | p99 350: met | 608, 540, 584 |
| | 0.3.0 | 43 / 84, 41 / 88, 42 / 104 | 320 / 406, 319 / 404, 323 / 406 | | 926, 965, 1,011 |

The runs in memory had the feed of `35dd467`, and the others that of `c7d8ae8`. In 16 GiB, those over 500 were two machines that now and then took over 300 ms to replay.
Such a batch has about 32,000 different entries. With uniform keys it has 50,000, and the median in memory was 202.

| The median streamed batch in memory | Reached at | Floor for the step |
|---|---|---|
| A ledger node has signed it | 12 | [The root's](#close-to-published-root) |
| A relay has its first byte | 16 | 1 |
| A blind auditor has its first byte | 68 | 50 |
| Its last byte, of 1.3 MB | 107 | 39, for six auditors on a relay's 200 MB a second |
| Replayed. In 16 GiB, at 177 | 114 | 2, for the last slices |
| The header is on its disk | 115 | A sync |
| A relay has 20 cosignatures | 168 | 50 |
| The user has checked them, and a proof | 178 | 5 |

One run each, with uniform keys:

| | Target | Reached |
|---|---|---|
| The relay that feeds six auditors, a relay and the proof server is killed; paused for 5 s; held to 50 Mbit/s for 10 s | No batch cosigned later than 750 | 335; 381; 416. The last auditor took up to 1,589 |
| An auditor of 4 cores catches up, in memory | 2 million changes a second | 1.3 open and 1.4 blind, with all four cores busy: missed |
| The same in 16 GiB, on three machines | 80% of the disk's random reads | 85%, 76% and 70%, or about 250,000 changes a second. The faster disks outrun the cores |

### A hundred auditors

Two million entries, with three or four auditors on each of the 8-core machines, and 67 to cosign. One run each, of 30 streamed batches, with the feed of `35dd467`. The ledger's bytes include replication.

| Relays | Keys | All ledger nodes send, a batch | Root | Cosigned | Every auditor, worst |
|---|---|---|---|---|---|
| 4 | skewed | 7.9 MB | 10 / 25 | 276 / 623 | 1,064 |
| 8 | skewed | 7.8 MB | 11 / 21 | 185 / 446 | 767 |
| 17 | skewed | 9.8 MB | 13 / 322 | 572 / 1,135, for [no known cause](../distant-auditors.md#a-hundred-auditors) | 2,195 |
| 17 | uniform, twice the bytes | 12.1 MB, where five relays and 30 auditors took 12.4 | 9 / 18 | 214 / 250 | 880 |
| 17, release 0.3.0, whole | skewed | 27.4 MB | 39 / 86 | 276 / 770 | 1,545 |

## Proof servers

20 million entries, 50,000 changes every 500 ms, skewed keys and TLS, at `963e25f`. Two proof servers and three generators each had an 8-core Zen 5 virtual
machine, and three ledger nodes had 4 cores each. The hosts were busy, and traffic crossed tunnels. 0.3.0 and this code took turns, three times for 6 s.
*Bare* is `rootbook bench bare`: the same HTTP, TLS and size of answer, with nothing behind them. Times are p50 / p99.
Every figure in this section predates `2748023`, which makes an old root's proof cheaper with skewed keys.

| | 0.3.0 | Now | Bare | Target |
|---|---|---|---|---|
| **20,000 a second on each server** | | | | |
| Cores a server | 1.7 to 2.2 | 1.7 to 2.4 | 0.7 to 1.0 | 1: missed |
| A proof | 7.5 / 24, 9.4 / 316, 7.6 / 172 | 6.2 / 39, 7.4 / 31, 6.2 / 52 | 2.3 / 35, 3.6 / 18, 3.3 / 24 | p99 within 3 of two round trips: missed |
| A root meanwhile, p50 | 63, 62, 65 | 69, 57, 58 | 59, 54, 58 | |
| **Flat out on 4 cores in all, thousands a second** | | | | |
| Two servers | 66, 70, 66 | 63, 52¹, 64¹ | 140, 129, 136² | 60% of bare: missed |
| The same, with no old roots asked for | 80, 57, 73 | 73, 64, 81 | | |
| Four servers with a key range each | 22, 25, 24² | 47, 39, 49 | | 70% of unsplit: 75, 75 and 77 |
| **Whole checks, on two servers** | | | | |
| Thousands a second, flat out² | 15.1, 14.3, 14.7 | 13.1, 14.7, 13.6 | 12.6, once | 20: missed |
| At 6,000 a second | 768 / 1,502, 25 / 103, 31 / 138 | 37 / 415, 21 / 91, 35 / 199¹ | | p99 30: missed |

¹ One generator of three was not ready in time. ² From a series just before, with [naps](../proof-speed.md#tried-and-left-out) on. There split servers reached 73, 63 and 73%.

The tunnels carry about 65,000 requests a second to a machine, so servers were kept to few cores to saturate them. Over loopback, **one server of 8 Zen 3 cores answered
133,000 a second, which is 47% of bare's 285,000**, in one run, not in turn with 0.3.0. So bare itself misses the target of 400,000 there.

A whole check is a new TLS connection, a proof of eight assets under the newest root, and its cosignatures. It costs a server 0.5 ms, and servers were under half
busy at that limit. One that comes just after a root waits for the auditors, here up to about 60 ms.

```sh
bench/cluster/proofs.sh target/release/rootbook                       # one server, and bare, on a machine of 32 cores
RANGES=4 SERVERS="0-1 2-3 4-5 6-7" bench/cluster/proofs.sh target/release/rootbook "--flat-out --connections 600"
rootbook bench cluster -c c --proofs-only --traffic skewed --flat-out   # on other machines; or --proof-rate, --bare URL
rootbook bench cluster -c c --proofs-only --traffic skewed --whole-checks --old-roots 0 --proof-rate 2000
```

### On one machine, in turn with 0.3.0

`bench/cluster/proofs.sh` with its defaults, three times in turn at `7193b1c`, on an idle Zen 3 with 32 virtual cores. Today's generator asked both. No answer was wrong, stale, refused or failed.

| One server of 8 cores | 0.3.0 | `7193b1c` |
|---|---|---|
| Flat out, thousands a second | 137, 154, 141 | 126, 120, 134 |
| Bare in the same run | 302, 342, 273 | 289, 267, 287 |
| Of bare | 45, 45, 52% | 43, 45, 47% |
| Cores at 20,000 a second | 2.99, 3.02, 3.07 | 2.14, 2.23, 1.99 |
| A proof then, p50 / p99 | 1.0 / 4.5, 1.0 / 4.9, 1.0 / 5.1 | 1.5 / 5.9, 1.5 / 6.0, 1.4 / 5.0 |
| A root meanwhile, p50, with three ledger nodes on 8 shared cores | 58, 57, 56 | 56, 57, 52 |

So the usual rate takes 30% fewer cores, and half a millisecond longer. Flat out, the median is 11% lower than 0.3.0's, in runs where bare's was 5% lower.

## A split ledger

Three ledger nodes, each [a head and its workers](../../docs/operator.md#key-ranges), with 50,000 changes every 500 ms, uniform keys and 20,000 proofs a second over plain HTTP. Every process had an AMD EPYC (Zen 5) virtual machine
of its own, on shared hosts about 3 ms apart. Heads and unsplit nodes had 8 cores and 32 GiB, and workers 6 and 24. The proof servers and one auditor were split by range too, behind one relay. Daily pins were off.

```sh
rootbook bench init c --entries 2000000000 --no-data --ledgers 3 --ledger-ranges 8 --provers 8 --prover-ranges 8 \
    --auditors 1 --auditor-ranges 8 --relays 1 --behind-proxy --hosts ...     # then as under "On other machines"
rootbook bench cluster -c c --seconds 50 --streamed --proof-rate 0 --skip-final-root
rootbook bench cluster -c c --seconds 300 --proofs-only                       # meanwhile, on another machine
```

| Entries | Workers a node | Streamed | Batches | Whole, 120 batches |
|---|---|---|---|---|
| 300 million | none | 13.3 / 24.9 / 29 | 310 | 47 / 76 / 101 |
| 500 million | 2 | 16.1 / 28.4 / 31 | 300 | 60 / 137 / 154 |
| 1 billion | 4 | 14.7 / 26.6 / 76 | 300 | 45 / 108 / 112 |
| **2 billion** | 8 | **18.9 / 34.3 / 37** | 288 | **46 / 83 / 90** |
| Its p99 over the first row's. The target is 1.5 | | 1.38 | | 1.08 |
| The same, with the proofs asked for from the submitting machine | | 1.48 | | 2.6: missed. The upload took three times as long |

Hosts differ by more than sizes do, and a p99 of 120 batches is the second worst. At 2 billion, the streamed batches are the calm stretches of the run with the faults below, and all ran before a change that [took the deltas out of the wait](../split-ledger.md#the-deltas-were-the-cost).
There, no root of 1,660 was late, none of 16 million proofs was wrong, and the final root was the model's. It was not compared at 500 million or 1 billion. At 500 million, 1% of the proofs timed out in one backlog of a minute,
and the generator took three right refusals for wrong ones, by a fault of its own that is now mended.

| At 2 billion, under that load, once each | Level again after | The worst root |
|---|---|---|
| A follower's worker is killed; the leader's | 22 s; 26 s | Under 200 |
| A worker is paused for 10 s | 0.7 s more | 198, for the leader's |
| A worker of the leader loses its disk. The target is 10 minutes | 174 s, with the download held to 100 MB a second | 100 |

**Splitting while it runs, and what a split costs.** One run at 300 million entries gave each node two workers in turn, which took 44, 51 and 63 s. Each head was away for 3 to 5 s of that. No root was late, and none of 7.3 million proofs failed.

| On the same heads | Streamed | Whole, 50 batches | The leader sends, a batch |
|---|---|---|---|
| Before | 10.5 / 25 / 25, of 70 batches | 46 / 89 / 89 | 1.6 MB |
| Meanwhile | 11.1 / 38 / 86, of 330 | | |
| After | 14.2 / 21 / 22, of 200 | 56 / 159 / 159 | 4.4 MB |

| At 2 billion | Cores in use | Memory | `bench genesis` |
|---|---|---|---|
| A head | 0.7 | 0.5 GB | |
| A worker | 0.2 | 6 GB, and 12 of cached segments | 98 to 160 s |
| `bench init`, on 8 cores | | | 12 minutes, with 17 GB of scratch space |

## Throughput

```sh
TMPDIR=$PWD ROWS=500000 RATE=1200000 bench/cluster/throughput.sh target/release/rootbook --seconds 600
```

Three ledger nodes, a proof server, an auditor and the generator share one AMD EPYC with 32 virtual cores, no AVX-512 and one disk. 20 million entries, whole batches of
500,000 changes and 20,000 proofs a second, at `66d2771`, one run each. **The target of 3 million changes a second for ten minutes is missed.**

| Changes a second | Kept up | Root | Cosigned | A proof | Cores busy |
|---|---|---|---|---|---|
| 1.2 million | For ten minutes, with the model's final root. 14 of 1,443 roots were late, and no proof stale or failed | 264 / 415 / 479 | 433 / 800 / 1,163 | 3.2 / 31 / 98 | 70% |
| 1.4 million | Barely, with the model's final root. The backlog did not grow, but half of the roots were late, and 9% of the first minute's proofs failed | 357 / 700 / 1,449 | 700 / 2,398 / 3,017 | 7.1 / 5,005 / 10,723 | 82 to 91% |
| 1.6 million | No, and it was stopped at 347 s | Up to 8,815 | Up to 31,506 | 17% timed out | 86 to 95% |

The cores are the limit. A change costs the six processes 19 to 20 µs in all, where the target leaves 10.7. The floor, which is the hashing of five trees, is under 4.5.
The disk takes about 400 bytes a change. [The journal](../throughput.md) has each process's cost, and short runs against 0.3.0.

[Separate machines](../throughput.md#separate-machines) were measured later.

## Sizing

For 300 million entries and 50,000 changes every 500 ms, as run above. [The engine's page](../../crates/engine/src/lib.rs) has other amounts of memory.
[Key ranges](../../docs/operator.md#key-ranges) divide memory and disk, and
[the journal](../growth.md) says what gives way past 2 billion.

| Role | Cores | Memory | Disk | Network |
|---|---|---|---|---|
| Ledger node | 8, for the root's sake; it averages about 1 | 32 GiB | 15 GB, and 18 GB for each hour of deltas kept | 40 Mbit/s a relay, in bursts |
| Proof server | 8 for 20,000 a second; another for every 2,000 new TLS connections a second | 32 GiB | 15 GB, and 16 GB for each pinned batch | 16 Mbit/s in, and about 1 kB a proof |
| Relay | 2, for about six distant auditors | 1 GiB | 18 GB for each hour of deltas kept | 32 Mbit/s a blind auditor, in bursts of 270 |
| Auditor | 4, and 8 for a million changes a second | 16 GiB with an SSD of 100,000 random reads a second, or 32 GiB. In 16 GiB a restart under load takes about two minutes to be level | 15 GB open, 19 GB blind | 16 or 32 Mbit/s in, in bursts of 270 |

| To get the most from a node | Why |
|---|---|
| Give it a whole machine, or a set of cores with `taskset` or a cpuset, and `machine.share = 1`. | A ledger node then keeps each hashing thread to one core, which saved 9 ms a root. A proof server gives each core its own connections. |
| Give a ledger node a disk of its own. | A root waits for the syncs of a majority. |
| End users' TLS in a proxy that keeps its connections, with `--behind-proxy`. | A handshake costs as much as six proofs. |
| Use Linux 6.12 or later. | Threads that answer requests can interrupt hashing sooner. |

Ledger nodes and proof servers keep freed memory for five minutes. `MIMALLOC_PURGE_DELAY`, in milliseconds, changes that.

## Method

**Open loop.** Except with `--flat-out`, every batch's close and every proof's request has its time fixed before the run, and is timed
from then. Waiting for a connection, a retry or a failover all count. Rows are made up beforehand, as values that an exchange
would hold anyway. They go through the public `Exchange` type, so encoding them and writing `seen` are on the clock.

| Form | Flag | What is timed |
|---|---|---|
| Whole | | Nothing of a batch is touched until its close. |
| Streamed | `--streamed` | Each row is added to an open batch at its own time, and the last at the close. Busy and quiet spells differ in pace by up to 16 times. |
| CSV | `--csv` | The file is written beforehand, and `rootbook submit` is started at the close. |

**Nothing is left out.** A request that no server answers is given up after 5 s, and a batch 30 s after the
load ends. Both enter the percentiles at the time they were given up on.

**The load.** Of the rows, 90% update an entry, 5% insert one and 5% delete one. One batch in ten gives new
balances, and the rest give credits and debits. Half of the proofs name a root from anywhere in the window, and
about one in nine is of an absent entry.

**The checks.** Each of these counts in `wrong`:

- a proof that does not verify under a signed header, or whose balance is not the model's at that batch;
- an answer called fresh that is more than 2 batches behind, or a root in the window refused as too old;
- two roots or headers for one batch, from any nodes, or a break in the chain of headers;
- a valid batch rejected for good, a bad cosignature, or a node that halts;
- a final root that differs from the model's, which is hashed from the definition without the store.

Each run ends by proving every root in the window on every live proof server. The exit code is 1 if anything is
wrong, a batch was never published or cosigned, a root of the window was not proved, or no proof was answered.
Slowness alone is reported, and does not fail a run.

## `rootbook bench cluster`

It makes a cluster in the temporary folder, runs it and removes it. If that folder is in memory, syncs cost
nothing: give `--scratch DIR` on a real disk. It also takes `init`'s flags, such as `--auditors`.

| Flag | Default | Meaning |
|---|---|---|
| `--entries`, `--seed` | 1,000,000, 1 | The books, which may have up to 3.5 billion entries. The model takes 4.3 bytes for each. |
| `--room` | 1,000 | How many entries the books can grow by, beyond a fifteenth. |
| `--accounts` | `numeric` | Or `uuid`, or `long`: 64 random hex digits. |
| `--seconds` | 60 | |
| `--streamed`, `--csv` | whole | The [form](#method). |
| `--program FILE` | itself | With `--csv`: the build whose `submit` is run. |
| `--rush` | 0 | With `--streamed`: percent of rows that come in the last 5 ms. |
| `--hot` | 0 | Percent of credits and debits that go to the same 16 entries. |
| `--reject-every N` | | Every Nth close is of a batch with an overdraft, which must be rejected for that very row. The next has the same id. |
| `--backlog` | 0 | More batches that are due at the first close, and are timed from it. |
| `--changes`, `--interval-ms` | 50,000, 500 | Rows in a batch, and the time between closes. |
| `--traffic` | `uniform` | Or `skewed`: of 20 million entries, the busiest 4,000 get half of the changes and proofs. |
| `--inserts`, `--deletes`, `--balances` | 5, 5, 10 | Percent of rows, of rows, and of batches. |
| `--proof-rate` | 20,000 | Over all proof servers. |
| `--flat-out` | | In place of a rate, each connection asks again when it has its answer, and a proof is timed from when it was sent. Saturating a server of 8 cores takes about 2,400 connections and as many cores again. |
| `--servers A,B` | all | The proof servers to ask. |
| `--old-roots`, `--strangers` | 50, 5 | Percent of proofs that name a batch, and that ask about an unknown account. |
| `--connections` | 10 ms of proofs, at least 256 | For each proof server. Raise it over a long round trip. |
| `--new-connections` | | Each proof has a new connection, and a full handshake if the server has TLS. Otherwise connections are opened before the run. |
| `--whole-checks` | | Each proof is a user's whole check: a new connection, all of an account's assets, and the cosignatures. |
| `--bare URL` | | Makes the same calls to `rootbook bench bare --listen HOST:PORT --answer-bytes N`, which takes `--certificate` and `--key` for TLS. |
| `--surge` | 1 | Multiplies the rate of proofs for the middle third of the run. |
| `--proofs-only` | | With `-c`: submits nothing, and checks proofs against [another generator's](#on-other-machines) batches. |
| `--start-at S` | | With `-c`: begins at this Unix time, so that generators measure the same seconds. One that is not ready by then fails. |
| `--skip-final-root` | | Leaves out hashing the whole model at the end, which takes over a minute at 300 million entries. `entries` is then null. |
| `--timeline FILE` | | A line of JSON for each second. |
| `--follower-scratch DIR` | | Keeps all but the ledger nodes off the ledger's disk. |
| `--keep` | | Leaves the folder, with its logs. |

| `--json` field | Meaning |
|---|---|
| `auditors`, `batches`, `changes`, `proofs`, `wrong` | Live auditors, published batches, their rows, checked proofs, broken promises. |
| `published_`, `cosigned_`, `all_auditors_`, `proof_` with `p50_ms`, `p99_ms`, `max_ms` | From a close to its root, to a cosigned proof and to the last auditor, and a proof's own. |
| `form`, `accounts` | What was measured. |
| `published_by_leader` | `batches`, `p50_ms`, `p99_ms` and `max_ms` under each node. Who leads is asked every 700 ms. |
| `rejected`, `rejections` | Batches rejected for their overdraft, and the times from their close. |
| `proofs_a_second` | Proofs checked within the load's own seconds, over those seconds. |
| `late_roots` | Roots published more than one interval after their close, or never. |
| `backlog_max`, `backlog_grew` | Closed batches that some live auditor has yet to cosign. It grew if its mean rose by more than 2 from the first quarter of the run to the last. |
| `stale_proofs`, `expired_proofs`, `failed_proofs` | Answers called stale, requests whose root left the window, and requests never answered. |
| `refusals`, `errors`, `resubmitted` | Tries that were refused or broke, and batches sent again. |
| `unpublished`, `uncosigned`, `unaudited` | Batches that never reached each stage. |
| `batch`, `root`, `entries`, `provable_roots` | The state at the end. |
| `wrong_answers`, `troubles` | The first ten messages of each kind. |
| `sent_bytes_a_batch` | By the `leader`, and by `all_ledger_nodes`. |
| `stages_ms`, `usage` | The stages of the median and the slowest batch, and what each process cost if it ran on this machine. |

### On other machines

```sh
rootbook bench init c --entries 300000000 --hosts ledger=a,ledger=b,ledger=c,d,e,f --no-data
# Copy each c/NAME to its machine. On each ledger machine, with the same --entries and --seed
# (and on any follower, to spare it the download):
rootbook bench genesis c/ledger-1 --entries 300000000
# On every machine, for each of its nodes:
rootbook node c/ledger-1
# Anywhere, with c/exchange, c/trust.json and c/load.json:
rootbook bench cluster -c c --seconds 3600 --timeline seconds.jsonl
```

A later run carries on from the last, by making its batches again from `load.json`. Only one generator may submit,
and nothing else may. Any number may run beside it with `--proofs-only`, starting after it and ending before it. Give them
its `load.json`, or on a new cluster its traffic flags. They report `entries` and `provable_roots` as null. The secret follows from the seed, so such a cluster
is for made-up books alone.

## `rootbook bench floor`

The least time from a close to a root that some machines allow. It moves a batch's bytes over plain TCP to a leader, on to
the others and onto their disks, and stops the clock when a majority has synced and the answer is back. Nothing is encoded, encrypted or hashed.

```sh
# On each ledger machine, naming the others:
rootbook bench floor-node --listen 0.0.0.0:7100 --peers b:7100,c:7100 --scratch /var/lib/rootbook
# On the exchange's:
rootbook bench floor a:7100 b:7100 c:7100 --seconds 30 --bytes 1200000
```

| Floor | Is |
|---|---|
| Streamed | Four trips and a sync for a close of 128 bytes, sent 5 ms after the last of ten steps of rows. |
| Whole | The same for all of `--bytes`, which the leader passes on as they come. |

The forms and the leaders take turns. `--json` gives `streamed` and `whole`, over all and in `by_leader`, each with `batches`, `p50_ms`, `p99_ms` and `max_ms`.
`floor-node` asks for no key, so keep its port to these machines and stop it afterwards. It dials only its `--peers`, and writes only 64 MiB that go when it stops.
