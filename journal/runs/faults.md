# Runs under faults

These runs checked [the guarantees](../../docs/guarantees.md). [Testing](../../testing/README.md) describes the tools.

## What each fault costs

The worst of each, in seconds, with one fault at a time on three and on five ledger nodes. *Roots* and *proofs* are the
longest time in which clients saw no new root, and no proof from either of two servers. *Whole* runs from the
fault's end until every node is `ready` and caught up. Batches close every 0.1 s, so that gap is no cost.

| Fault | Times | Roots | Proofs | Whole |
|---|---|---|---|---|
| Leader killed, or its power cut | 11 | 1.1 | 0.2 | 4.9 |
| Leader paused or partitioned | 14 | 1.2 | 0.3 | 0.6 |
| Leader stopped cleanly | 1 | 0.2 | 0.04 | 1.7 |
| Leader on the smaller side of a split | 12 | 0.9 | 0.5 | 1.7 |
| Leader's disk full or slow | 9 | 0.3 | 0.2 | 0.8 |
| Leader's disk failing | 7 | 0.8 | 0.5 | 4.3 |
| Leader's files damaged, then a restart | 11 | 2.0 | 0.2 | 13.9 |
| Leader's clock jumps | 7 | 0.3 | 0.04 | 0.3 |
| Any of those on another ledger node | 19 | 0.5 | 0.3 | 3.1 |
| … on a proof server | 28 | 0.4 | 0.3 | 3.8 |
| … on a relay | 16 | 0.5 | 0.2 | 0.9 |
| … on an auditor | 24 | 0.6 | 0.4 | 7.2 |
| Disk wiped or rolled back: the leader's | 10 | 0.9 | 0.1 | 5.2 |
| … another node's | 21 | 0.6 | 0.2 | 9.7 |
| Everything killed at once | 12 | 7.4 | 5.8 | 7.9 |
| Power cut everywhere | 12 | 8.0 | 7.0 | 8.4 |

These are for 20,000 entries, so they show time-outs and leave out the time to rebuild a large tree. They date
from `5bdd329`, before the [wait for witnesses](../../docs/guarantees.md#when-the-anchor-goes-back-too), which can add a second to the last two rows. They come from a 32-core AMD EPYC at a load average of 200 to 700, at raised priority but for the rows on wiped disks, so a
quiet machine should do better. To measure your own:

```sh
rootbook torture --seed 4 --ledgers 5 --seconds 540 --one-at-a-time --period-ms 100 --changes 100
```

## On separate machines

Commit `b7e5edf` ran for 29 minutes on 19 virtual machines of 2 or 4 cores: 5 ledger nodes, 3 proof servers and 3 relays
on one each, 30 auditors on seven, and the client. It had 20 million entries, 50,000 changes every 500 ms and 20,000
proofs a second, with a fault every 8 s on average.

| Faults | Batches | Proofs | Cosignatures | Violations |
|---|---|---|---|---|
| 214 | 3,028 | 27,466,771 | 231,072 | 0 |

They include 37 power cuts of one machine, two of every ledger node and two of everything; two machines destroyed and
replaced; 18 one-way partitions; 10 slow disks; and 32 clock jumps. [The journal](../torture.md#on-separate-machines)
has the rest, and [what the rules leave unchecked](../torture.md#not-covered).

| After | Longest gap in roots | In proofs |
|---|---|---|
| Power cut on every ledger node | 21 s | 0.5 s |
| Power cut everywhere | 27 s | 37 s |
| The same while a ledger machine was away, which the roll call waits for | 241 s, until it was back | 35 s |
| Any other faults, which overlapped | 4.3 s | 0.2 s |

## From outside

[The checker](../../testing/checker/README.md) lists each promise with its rule, and [`outside/`](../../testing/outside/README.md#not-checked) those that it does not reach. **The last run at full load, of `ab3a9f1`, had no violation.**

It was made once, on 17 virtual machines of 2 to 8 cores, with 2 proof servers, 2 or 3 relays, 6 auditors of which 4 were 100 ms away, TLS, 50,000 changes every 500 ms and 20,000 requests for proofs a second on offer.
It began with three split ledger nodes. Under load two more were added, one was split and one removed, and a relay was added and another removed.
Batches went in streamed, whole, as files, through the spool and through `rootbook stream`.

```sh
outside record -c c REC --entries 20000000 --seconds 420 --seed 7
outside check REC
```

| | |
|---|---|
| Batches, proofs, receipts, backups | 1,731, 6,451,856, 913, 15 |
| **Violations** | **0** |
| Longest gap in roots | 15.3 s, after a power cut that took a worker from every split node |
| Longest gap in proofs | 30.7 s, after a power cut that took both proof servers |
| Faults | 204 |
| Leader killed, paused, stopped | 11, 11, 7 |
| Workers killed, paused, stopped | 18, 12, 3 |
| Workers' disks: wiped, rolled back | 2, 1 |
| Other nodes killed, paused, stopped | 26, 19, 9 |
| Other disks: wiped, rolled back | 6, 5 |
| Disks slow, full | 4, 25 |
| Commands that change members, killed and run again | 6 |
| Power cuts: one machine, all relays, all workers' own machines, all ledger machines, all nodes but the distant auditors | 5, 1, 1, 1, 1 |
| Partitions: one-way, two-way; lossy links | 5, 7; 2 |
| Clock jumps, of up to a day | 16 |

No log had a panic or the secret. The same timetable had [failed at `94786d4`](../outside-check.md#seventh-round-after-the-refactoring), where `stream` gave up on a full disk. That was fixed in between.

The last run with damaged disks was of `8c011bf`. Its [one violation](../outside-check.md#the-run), since fixed, did not come from them.

The last run with the following was of `e58a3d3`, from before open batches: 30 auditors, a change of signing key, a proof server short of memory, a power cut of every node, and then
[most disks put back and `restore`](../outside-check.md#the-run-of-e58a3d3). It had no violation in 153 faults.

**The one run at 300 million entries with 30 auditors failed, and has not been repeated.** It was of an earlier commit, `e6f2fd2`. No root, proof or receipt was wrong, but afterwards `totals` and
`rebuild --at` did not finish in 600 s. That showed [two faults in rebuilding](../outside-check.md#third-round-300-million-entries), both since fixed.

Not reached in these runs: followers' key ranges, changes of certificates or proof servers, and `dismiss`.

[The journal](../outside-check.md) has the earlier runs, and what they found.

## The run of 3254f68d

A model that wrote none of the product recorded it once, for 28 minutes on one 32-core machine, with its limits fixed beforehand. Its checker shares no code with the product.

| | |
|---|---|
| Size | 10 million entries in 200 assets, 5 ledger nodes, 30 auditors, 2 relays, 2 proof servers |
| Checked | 2,279 batches with 112.5 million rows, whose roots it recomputed; 605 `outcome` calls; 15.4 million proofs; 945 receipts |
| Load reached | All of it for the 40 s before the first fault. Over the 1,473 s that followed, 76% of the changes and 51% of the proofs |
| 760 faults, up to five at once | 165 kills, stops, pauses and simulated power cuts; 287 of the network; 127 damaged, wiped or old disks; 181 of clocks, file limits, and full, slow or failing disks |
| Also | 78 kills of writers; 7 changes of keys and certificates; 5 replaced ledger nodes and relays; 2 moves |
| Recoveries | 15 to 135 s after each of eight storms, against a limit of 210, and 2 s at the end |
| Longest waits, in storms that often left no majority | 67 s for a batch, and 96 s for a proof |

**It had one violation:** [`stream` gave up in an outage](../bugs/stream-gives-up-after-outcome-and-a-restart.md). No answer was wrong, and nothing was lost.
Its disks were in memory, and its archives and memory settings were small. It left out time targets, halts, most disks going back, `restore`, split ranges, stolen keys, and the Python and TypeScript clients.

An earlier run of that size, of `8c68ba16`, had no wrong answer or loss in 249 faults. But five of its six recoveries missed their limits of 150 to 180 s, at a load average of 86 to 383.

## With history in the store

A model that wrote none of the product recorded these with [`storms/run`](../../testing/outside/README.md#storms-on-one-machine), while the store was still being finished.
**No root, proof or receipt was wrong, no saved or kept batch was lost, and no second header was signed.** One run broke a limit on time, and one was cut short.

Besides the five promises, it checked these. The tests falsify a real record for each rule, and the rule objects.

| Promise | Rule |
|---|---|
| Nothing is decided while the anchor is away. | `UnanchoredResult` |
| With every machine put back, the history does not fork, and no old root is called fresh. | `SecondHeader`, `RejectedBatchApplied`, `OldAnswerCalledFresh` |
| The store has all that `stored` says. | `FalseStored` |
| Every kept batch rebuilds, and gives a cosigned receipt. | `WrongRebuild`, `HistoryLost`, `WrongReceipt` |
| A hold outlasts the retention. | `PinnedBatchCalledTooOld`, `HistoryLost` |
| Nothing younger than the retention goes, and a kept batch never gets 410. | `KeptBatchCalledGone` |
| No auditor skips a kept batch. | `AuditorSkipped` |
| A slow, full or absent store delays no root. Neither it nor the anchor stops proofs. | `StoreDelayedRoot`, `OutageStoppedProofs` |
| Damage that other objects can mend is mended. | `StoreNotMended` |
| `restore -c DIR` needs only the store and the last files. It and `upgrade` keep history and holds. | `WrongRestore`, and all of the above |

Each run had 5 ledger nodes, 2 relays, 2 proof servers and 4 auditors, with 30,000 entries and caches of 1 MiB. For 420 s it offered 500 changes every 400 ms, half of them by Zipf's law, and 500 requests for proofs a second.
The limits were fixed beforehand, for a load average of 50: 5 s for a pause under a lone fault of the store or anchor, and 180 s to recover.
The 32-core machine was at 96 to 449 instead, with syncs of up to 0.5 s, so all runs but the first had their disks in memory. No time here is a measure of the product.

Every run lost every server's disk and was restored. Those with no upgrade also put every machine back to one snapshot, but for the store and the recorder's memory. Upgrades were from `2124f31e`, whose auditors ran on.

| Store | With | Build, seed, slices | Faults | Batches | Proofs | Rebuilt and proved | Violations |
|---|---|---|--:|--:|--:|---|---|
| Folders | Upgrade; keep 45 s | debug, 2, 64 | 51 | 870 | 135,729 | all 102 kept | 0 |
| Two MinIOs | | debug, 1, 64 | 89 | 347 | 138,762 | all 348 | **1**, and 1 false alarm |
| One MinIO | Keep 45 s | debug, 3, 64 | 64 | 286 | 122,005 | all 102 kept | 1 false alarm |
| Folders | Keep 45 s | release, 4, 64 | 145 | 1,413 | 161,151 | all 102 kept | 1 false alarm |
| Two MinIOs | | release, 1, 64 | 92 | 1,044 | 145,076 | 498 of 1,045 | None until it was stopped, for want of time |
| One MinIO | Upgrade | release, 5, 4 | 76 | 1,544 | 142,477 | all 1,545 | 0 |
| One MinIO | Keep 45 s | release, 6, 4 | 103 | 1,070 | 129,528 | all 102 kept | 1 false alarm |
| Folders | Upgrade; keep 45 s | debug, 2, 4 | 133 | 2,317 | 197,806 | all 102 kept | 0 |

The release build was of `016d5d13`. The debug builds were of `c490dff3` in the first run, `02946fc2` in the last, and otherwise `a0d4b9ab`. No log had a panic or the bucket's secret key.

- **The violation** was a pause of 5.06 s in roots while the store was full. One proxy in Python then carried all calls to both servers. The logs show the anchor's calls timing out, and roots had paused as long before any fault, so the proxy is the likely cause.
  From the fourth run on, nginx carries all that is not in trouble. With the same seed, on the release build, that pause was 0.7 s. The longest under any lone fault of the store in those five runs was 1.7 s.
- **The false alarms** were two things that a restore does on purpose, and that the checker had never met. It fences a submit whose ticket is older, and it ends a running `stream`, whose key it replaces.
  The checker now allows those only for a call that spans a restore, and the same records were checked again.
- **One more run has no verdict.** A single dropped connection on a read of the anchor ended `restore` after 60 s of work. It waited out a failing store, but not a failing anchor.
- **Both proof servers were out for over 135 s** in the first run. They had restarted, and replayed about 600 batches that no cache had, at 4 a second. That also put its restore after the end of the load.
- **Rebuilding from MinIO was slow with 64 slices:** about half a batch a second with its receipt, against about five with 4 slices.

`torture` ran five times with the store's faults, on folders of 5,000 entries with seeds 11 to 15. It had no violation in 113 faults and 2,114 batches. All 18 objects that it lost or damaged were mended.

Not reached: medium and large blocks, a full queue, a store that is put back, an anchor that is emptied or copied, a locked bucket, and auditors of 0.3.0.

## Changing the members

Going from three ledger nodes to five and back three times, and replacing three relays, made none of 680 roots late: the worst came 61 ms after its close. A new ledger node voted after 15 to 44 s, and
a removal took under a second. That was one run, at 20 million entries on machines of 4 cores, under `rootbook bench cluster -c DIR --streamed --seconds 340`.
Proofs fell up to 3.2 s behind while nodes were learning. [The likely cause](../members.md#on-separate-machines) is mended, but that has not been measured.

## An auditor's costs

Measured at 10 million entries and 50,000 changes every 500 ms, from `rootbook bench cluster -c`. It was one run, over
loopback, on an overloaded 32-core machine. [Performance](../../docs/performance.md) has more.

| | Open | Blind |
|---|---|---|
| `data/` | 481 MiB | 615 MiB |
| Memory besides the page cache, with 32 hashing threads | 1.6 GB | 1.6 GB |
| The same, with `machine.compute_threads = 4` | 0.6 GB | not measured |
| CPU for one batch | 250 ms | 220 ms |
| From an empty disk to `ready` | 11 s | 11 s |
| From `kill -9` to `ready` | 3.4 s | 3.2 s |
