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
from `5bdd329`, before the [wait for witnesses](../../docs/guarantees.md#when-most-disks-are-old), which can add a second to the last two rows. They come from a 32-core AMD EPYC at a load average of 200 to 700, at raised priority but for the rows on wiped disks, so a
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

[`outside/`](../../testing/outside/README.md) lists the promises in this manual, each with the rule that checks it or why none does. **The last run at full load, of `8c011bf`, failed, and has not been repeated since the fix.**

It was made once, on 17 virtual machines of 2 to 8 cores, with 2 proof servers, 5 relays, 9 auditors of which 6 were 100 ms away, TLS, 50,000 changes every 500 ms and 20,000 requests for proofs a second.
It began with three ledger nodes, two of them split. Under load two more were added, one was split and one removed, and a relay was added and another removed.
Batches went in streamed, whole, as files, through the spool and through `rootbook stream`.

```sh
outside record -c c REC --entries 20000000 --seconds 420 --seed 4
outside check REC
```

| | |
|---|---|
| Batches, proofs, receipts, backups | 1,813, 7,830,757, 1,115, 15 |
| **Violations** | **1**: `stream` stopped at a sound batch with a false reason, after it had repeated a saved one to a leader whose disk was full |
| Longest gap in roots | 14.7 s, after a power cut that took a worker from every split node |
| Longest gap in proofs | 0.5 s |
| Faults | 176 |
| Leader killed, paused, stopped | 8, 16, 2 |
| Workers killed, paused, stopped | 13, 6, 1 |
| Workers' disks: wiped, rolled back, damaged | 3, 4, 3 |
| Other nodes killed, paused, stopped | 21, 26, 11 |
| Other disks: wiped, rolled back, damaged | 7, 6, 4 |
| Disks slow, full | 2, 4 |
| Commands that change members, killed and run again | 5 |
| Power cuts: one machine, both relay machines, all workers' own machines, all ledger machines | 4, 1, 1, 2 |
| Partitions: one-way, two-way; lossy links | 2, 5; 1 |
| Clock jumps, of up to a day | 18 |

No root, proof or receipt was wrong, and no log had a panic or the secret. A small rehearsal on one machine also found a deadlock in a hub's archive, and pruned deltas that were still served.
All three faults are fixed in `fee5f9d`, where that rehearsal had no violation. At `ff585c7` it [failed through its own script](../outside-check.md#after-the-fixes), and so says little.

The last run at full load with no violation was of `39fbce7`, from before split nodes. It had 149 faults, and replaced a ledger machine.

The last run with the following was of `e58a3d3`, from before open batches: 30 auditors, a change of signing key, a proof server short of memory, a power cut of everything, and then
[most disks put back and `restore`](../outside-check.md#the-run-of-e58a3d3). It had no violation in 153 faults.

**The one run at 300 million entries with 30 auditors failed, and has not been repeated.** It was of an earlier commit, `e6f2fd2`. No root, proof or receipt was wrong, but afterwards `totals` and
`rebuild --at` did not finish in 600 s. That showed [two faults in rebuilding](../outside-check.md#third-round-300-million-entries), both since fixed.

Not reached in these runs: followers' key ranges, changes of certificates or proof servers, and `dismiss`.

[The journal](../outside-check.md) has the earlier runs, and what they found.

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
