# At full size, with the store

## The questions

One machine holds five trees of 300 million entries at most, and all of its nodes share one disk. So it cannot say:

1. What a root takes with an anchor, when 37 trees each have their own cores and disk: with a bucket nearby, and over three sites with etcd.
2. Whether the upload and the packing keep up with a real S3 server on other machines, and leave roots alone.
3. How long each role takes to be level after a kill or a power cut, when 32 followers ask the relays at once.
4. Whether roots, proofs and cosignatures go on when a site is lost, and how long a lost majority takes.

The smallest cluster for that is the brief's own: five ledger nodes, two proof servers, five relays and 30 auditors. It also needs the exchange, three etcd members, and four machines for the store's disks.

## Limits, fixed beforehand

It passes if no answer is wrong, no saved batch is lost, no node halts or panics, every root is cosigned, and every node is level at the end with nobody acting but for the restore.
A time over its target is a miss, and is reported as one.

## The first run

**At the brief's load it passed:** 2,082 batches, and 19.7 million proofs in the finished runs, none wrong. Every root of those runs was cosigned, the last was the model's, and no node halted or panicked. Most times of a root missed their targets.

There were 50 virtual machines with 216 cores, for 37 minutes, or 131 core-hours. Ledger nodes and proof servers had 8 cores and 32 GiB, relays 2 cores, and auditors 4 cores and 16 GiB, 100 ms away.
The store was one MinIO over four machines. The load was 50,000 skewed changes every 500 ms, and 20,000 proofs a second over TLS.

Traffic crossed tunnels, a sync took about 2.5 ms, and hosts stole up to 2.5 cores from a machine. Each case ran once, and `2124f31e` did not run in turn. Its figures are from another day, with uniform keys.
A power cut reached all of a node's data but `segments/`, which has the caches too. The build was close to `55d33d4c`, unless a row says otherwise.

### Roots

Times are p50 / p99 in ms, over 100 to 180 batches.

| Case | To the root | The anchor's part of the median | To a proof cosigned by 20 | Target | `2124f31e`, with no anchor |
|---|---|---|---|---|---|
| Streamed, the anchor in MinIO, before [the work on the root](../close-to-root.md) | 28 / 384 | 16 | 246 / 670 | | |
| The same after it | 30 / 295 | 18 | 254 / 579 | 15 / 25 | 16 / 38 |
| The same 20 minutes later, with no reads of the free slot | 56 / 429 | 42 | 298 / 867 | | |
| Streamed, etcd at one site | 21 / 43 | 9 | 240 / 311 | 220 / 300 cosigned | 322 / 386 cosigned |
| A whole batch, likewise | 49 / 84 | 8 | 271 / 355 | 35 / 70 | 42 / 131 |
| Streamed, three sites 12, 20 and 30 ms apart, etcd over them, once the lead had moved | 58 / 74 | 26 | 313 / 381 | 45 / 60 | 35 / 52 to 69 / 105 |

- **The anchor's server is the miss.** Without its part, each streamed median at one site is 12 to 14 ms. A bare write from `curl` took 20 to 38 ms on etcd over three sites, and 31 to 59 on MinIO at the end, when hosts were stealing cores from two of its machines.
- **Packing holds up an anchor that shares the store.** Roots took 200 to 490 ms for a few seconds in every 32. My first guess was that idle nodes' reads of the next slot held a lock in MinIO. Removing them changed nothing, and the period then gave it away.
- The lead started in the farthest site, and reached the exchange's in two steps, within 11 s.

### Faults

These ran over three sites with etcd, in 520 s, with every fiftieth batch an overdraft that had to be rejected. *Level* runs from the start of the process.

| Fault | Measured | Target | `2124f31e` |
|---|---|---|---|
| A ledger node killed: level | 3.8, 4.1 s | 5 | 18 to 25 |
| A proof server killed, then both: level | 3.0; 3.4 and 3.6 s | 6 | 34; 40 |
| Ten auditors killed: level | 3.3 to 7.4 s | 15 | 62 to 78 |
| Every node and etcd lose power and their page caches: first root; proof; cosigned proof | Each in about 5 to 6 s, and every root cosigned. The slowest root took 9.7 s with the cut. Three auditors were level only after 16 to 18 s | 12; 15; 25 | 22; 58; 90 |
| The leader's site is cut off with its followers and etcd's leader: slowest root | 0.62 s, and then 114 / 125 ms | 1 | |
| One site is cut off, and the others lose power: first root | 12 s from the start of the processes, and 14.5 from the return of power. The backlog took 19 s more | 15 | An operator had to act |
| Three ledger nodes killed for good, at one site with MinIO: one `restore` | 3.6 s. The slowest root took 4.5 s | 120 | About ten steps |

The virtual disks may have been served from their hosts' memory, which flatters the cold starts.

**935,566 of 10.4 million proofs failed,** many of them while a server was up:

- With one proof server silent, the generator queued for that server's connections before it tried the other. That is mended, but not yet measured at this size, so **it is not shown that proofs carry on at full rate without a site.**
- After the power cut, proofs took up to 10 s for another 23 s. The servers were reading records from the disk. Requests that had waited also fell out of the window, and then filled the 256 places for past batches.

An earlier calm run over three sites failed 8% of its proofs, since 512 connections at 29 ms carry only 17,600 a second. The faults ran with 2,048, and the default is now about that.

### What a node takes

| Role | Cores | Disk writes, MB/s | `2124f31e` | Disk reads a second |
|---|---|---|---|---|
| Ledger node | 0.8 to 1.3 | 42 to 45 | 50 to 60 | Under 40 |
| Proof server | 1.0 to 1.6 | 36 | 40 to 50 | 0 |
| Open auditor | 0.6 to 0.75 | 30 | 69 | 10,000 to 11,000 |
| Blind auditor | 0.5 to 1.0 | 34 | 86 | 17,500 |
| The same with `fold_cycle_batches = 467`, on four of them at the same time | 0.7 to 0.9 | 86 | | 13,500 |

So the longer cycle stays. A ledger node's segments and caches grew from 15 GB to 21.

### The past

Six receipts at old batches took 0.5 to 1.1 s each through the nodes, and one by time on the public port 1.0 s.

**A statement of 15 minutes took 69 s** for all 200 assets, and 5.9 s for one. That is about 5,400 small reads, and this MinIO answered about 100 a second. With `--offline` it failed, since it asked for more at once than could be answered in time.

### A million changes a second

This was a probe of 60 s at the end, on the two ledger nodes that were left, with etcd: 100,000 uniform changes every 100 ms. **It failed the limits.**

- The ledger kept up, on 5 cores, with roots in 110 / 190 ms. Proof servers kept up on 3.5 cores, though 8% of proofs were `stale`. Both wrote 300 MB a second.
- The store was 4 to 31 batches behind when asked. Packing fell 94 s behind.
- Auditors of 4 cores and 16 GiB managed a quarter to a half of the rate, at up to 117,000 disk reads a second. So 567 of 600 roots were not cosigned in time.
- The generator counted ten wrong answers, all "out of the window". It had asked for those batches by number once their cosignatures came, and the servers rightly proved them from the store, under their signed roots.
  Its model had dropped them by then, so their balances were not compared. It now calls such an answer unchecked.

### Not run

`outcome` and receipts under faults; slow, full, damaged or wiped disks; overlapping faults; every server lost; a snapshot; users' whole checks.
