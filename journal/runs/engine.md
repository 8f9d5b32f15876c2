# Engine performance

The [engine](../../crates/engine/src/lib.rs) alone, with no network, on 8 cores. [performance.md](cluster.md) has the whole cluster.
Times are in milliseconds, and a list gives every run.

## Targets

At 300 million entries, with a batch of 50,000 changes every 500 ms.

| What | Target | Reached | Met |
|---|---|---|---|
| [To root](#a-whole-batch) with 64 GiB, p50 and p99 | 8 and 14 | 15 to 17, and 21, without AVX-512 | no |
| The same with 32 GiB | 11 and 18 | 20 to 23, and 25 to 31 | no |
| [Last row to header](#a-ledger-node) | 2 | 3.1 to 3.6 | no |
| Its CPU, against a whole batch's | under twice | 1.6 to 1.7 times | yes |
| Against the fastest [peer](#peers) of any kind, to root and to durable | 10 times | 2.1 and 3.7; 5 and 7 against one that proves a current value | no |
| [Sustained](#a-ledger-node), with all background work | 5 million changes a second | 1.5 to 1.7 million | no |
| [In 8 GiB](#little-memory), with open batches | no late root, p99 100 | p99 32 to 44 on one disk, and far behind on a slower | with 100,000 reads a second |
| A blind auditor in 4 GiB | stays level | no batch of 300 was late | yes |
| [A proof](#proofs) at any of 100 roots, during commits | 10 µs of CPU | 9.7 to 11.6 µs | in one run of three |
| Its longest delay | 1 | 3 to 16; 30 of 1.35 million took over 1 | no |
| [Restart](#restarts) | 60 s | ledger node 19 to 20 s, auditors 51 to 63 s | except one auditor run. To be level takes them up to 116 s |

## Method

```sh
taskset -c 0-7 bench/engine/run tree-64g         # any name in bench/engine/runs.txt
taskset -c 0-7 experiments/copy-on-write/compare 300000000 70 500 --memory-mib 65536
```

The second command runs 0.3.0 and today's engine in turn. `bench/engine/results.jsonl` has every run, with its commit.

| Machine | Is | Hashes with |
|---|---|---|
| Zen 3 | A virtual AMD EPYC with 32 cores. Three runs went side by side, on 8 cores each, and were told their memory but not held to it. | SHA-NI |
| Zen 5 | Three virtual AMD EPYCs, A, B and C, each with 8 cores and 32 GiB. **Their hosts were busy**, and their speed drifts by a fifth or more. | AVX-512 |

- A batch is 90% updates, 5% inserts and 5% deletes, of uniform keys. Paced batches are timed from their scheduled close, however late they start.
- Most runs begin with 700 untimed batches, so the window is full and folding has been round once.
- CPU is for one batch, folding and the scrub included. Memory leaves out the page cache.
- The **floor** is the time of the hashes that any engine must compute, 32 blocks a change, on cached data. Each run measures its own.
- With up to 100 timed batches, p99 is about the worst batch.

## A whole batch

From unsorted, unhashed keys to the root, with 100 roots provable. The engines took turns and gave the same roots. A synced log is written meanwhile.

![Time to root, against 0.3.0 and the floor](../../docs/images/engine.svg)

| Memory, machine | p50 | p99 | Floor | 0.3.0, p50 | p99 |
|---|---|---|---|---|---|
| 64 GiB, Zen 3 | 15.3, 16.7, 17.0 | 21, 21, 21 | 5.0, 5.6, 5.3 | 27.6, 26.5, 27.8 | 34, 35, 33 |
| 32 GiB, Zen 3 | 21.5, 21.9, 22.6 | 26, 27, 28 | 5.3, 5.1, 5.0 | 31.6, 31.8, 31.7 | 38, 37, 37 |
| 32 GiB, Zen 5 A | 20.3, 20.9, 20.7 | 31, 29, 25 | 3.8, 3.6, 3.9 | 26.0, 25.3, 28.2 | 42, 39, 37 |

64 GiB with AVX-512 was not measured. A batch writes 27 MB of log and segments, against 26 in 0.3.0.

The engine takes three times its floor with 64 GiB, and four to six times with 32. Rehashing buckets raises the blocks of a change from 32 to 39 with
64 GiB, and to 61 with 32. A change also reaches six pages that miss the TLB, and about half of a step goes to decoding, copying and checking.
[The journal](../in-place-engine.md#the-roofline) sets each stage beside its floor, and gives each change's gain.

## A ledger node

From packed rows to a signed header, with tagging, netting, totals and digests. These are on Zen 5, first A and then C. 0.3.0's benchmark has no such run.

| Rows come | To the header, p50 | Worst | CPU |
|---|---|---|---|
| All at the close | 22.9, 22.8, 23.0, 22.5 | 26, 28, 29, 33 | 220, 215, 209, 212 |
| Every 5 ms | 3.6, 3.6, 3.3, 3.1 | 12, 16, 17, 16 | 359, 366, 335, 344 |
| In 1,500 batches back to back | 25.2, 26.7, 23.9, 22.3 | 53, 55, 68, 58 | 189, 201, 178, 169 |

Back to back, that is 1.56, 1.45, 1.62, 1.70 million changes a second, counted until folding has caught up.

## Proofs

One thread proves entries at random retained roots, while seven commit batches back to back. Every proof is verified outside the timing. These are three spells of one process on Zen 5 B.

| CPU a proof | p99 | Longest | Over 1 ms |
|---|---|---|---|
| 11.3, 11.6, 9.7 µs | 51, 53, 43 µs | 3.3, 16.0, 16.5 | 6, 18, 6, of about 450,000 each |

A proof takes no lock. The delays include any time that its thread was not running, and that machine had no core to spare.

## Little memory

A control group counts the page cache, and sets its limit after 300 untimed batches. Each change then asks for one read, and the disk sets the pace.

| Run | Machine | p50 | Worst | Late | Heap |
|---|---|---|---|---|---|
| Ledger node in 8 GiB, rows every 5 ms | Zen 5 B | 25, 24, 24 | 44, 33, 32 | 0, 0, 0 of 80 | 3.5 GB |
| The same | Zen 5 A | 9 to 12 s | 18 to 24 s | 95, 98, 98 of 100 | 3.7 GB |
| Blind auditor in 4 GiB | Zen 5 B | 280, 300, 368 | 324, 469, 446 | 0, 0, 0 of 100 | 3.3 GB |

Machine A took about 700 ms for a batch's reads, so its ledger node fell further and further behind.
**These sizes need a disk that keeps up 100,000 random reads a second.**
In turn with those runs on A, 0.3.0 took 944 to 996 ms a batch in 8 GiB. Its auditor could not be held to 4 GiB after the same untimed batches.

## Restarts

| Node | Machine | Seconds to the batch where it stopped | To be level again |
|---|---|---|---|
| Ledger node, `ledger-32g` | Zen 5 | 20, 20, 19, 20 | |
| Open auditor | 4 cores, 16 GiB | 52, 59, 63 | 87, 105, 116 |
| Blind auditor | 4 cores, 16 GiB | 51, 53, 56 | 93, 104, 114 |

The auditors were the real command, killed after 720 batches and twice more, while a ledger node saved 50,000 inserts and deletes every 500 ms.

## Other traffic

Back to back at 30 million entries, once each, on Zen 5 A. Both engines gave the same roots.

| Batches | To root, p50 / p99 | CPU | Memory, GB | 0.3.0: to root | CPU | Memory, GB |
|---|---|---|---|---|---|---|
| Uniform | 14.7 / 22.8 | 129 | 5.5 | 21.0 / 31.1 | 168 | 5.0 |
| By Zipf's law | 14.7 / 19.2 | 126 | 5.6 | 20.9 / 32.9 | 168 | 5.2 |
| Of one change | 0.3 / 0.5 | 11 | 1.5 | 0.6 / 1.3 | 8 | 2.2 |
| Of 1,000 changes | 0.9 / 1.4 | 15 | 1.7 | 1.7 / 2.3 | 15 | 2.3 |
| Inserts, from empty | 12.7 / 33.9 | 205 | 5.7 | 17.8 / 29.0 | 146 | 4.8 |
| Deletes, down to 500,000 entries | 14.1 / 36.8 | 307 | 4.2 | 16.6 / 26.1 | 146 | 4.8 |

Growing and shrinking cost more CPU than in 0.3.0, since each doubling or halving [rebuilds the tree](../../crates/engine/src/lib.rs). The worst batch then took 79 ms.
After the deletes, the segments shrank from 1,500 MB to 25 within 750 batches.

At 300 million entries, a batch of 500,000 changes took 160 to 168 ms on Zen 5 B, with a tree one level deeper than 32 GiB now gives.

## Peers

`bench/peers/run --entries 30000000 --systems rootbook,qmdb,nomt` gives each system the same batches on the same cores, one after another. These are three runs
at `7669c96` on one 8-core virtual machine with AVX-512, each after 0.3.0's own harness.

| System | To root, p50 | Durable, p50 | CPU a batch | Written | Proofs a second on a core, thousands |
|---|---|---|---|---|---|
| Rootbook | 15.0, 14.5, 14.4 | 15.6, 15.1, 15.0 | 128 to 131 | 5 MB | 226, 254, 186 |
| 0.3.0 | 19.1, 23.4, 23.6 | 19.5, 23.9, 24.1 | 157 to 190 | 5 MB | 116, 149, 132 |
| QMDB, `commonware-storage` 2026.10, staged | 82, 74, 76 | 113, 102, 107 | 238 to 255 | 12 MB | 5, 6, 6 |
| NOMT 1.0.5 | 189, 183, 177 | 1,628, 1,557, 1,457 | 2,556 to 2,768 | 424 MB | 45, 48, 62 |

The others ran once, on another such machine, where Rootbook took 14.3 and 14.7. `jmt` 0.12 did not finish in the 400 s that it was given.

| `--systems` | To root | Durable | |
|---|---|---|---|
| `qmdb-plain` | 103 | 130 | QMDB's interface that only writes. |
| `qmdb-any` | 30 | 54 | It proves only that a value was once written, not that it is the balance now. |
| `firewood` 0.3.1 | 1,039 | 2,696 | Ten batches, after five. It is the newest on the registry, and a survey timed 0.8 at 138 to root. |

So Rootbook is 5.1 to 5.5 times sooner to a root than the fastest peer that proves a current value, and 6.8 to 7.2 times sooner durable. Against `qmdb-any` it is 2.1 and 3.7 times.

| System | Its root depends on | Proves old roots | Proves absence | Durable means |
|---|---|---|---|---|
| Rootbook | contents | 100 | yes | A synced log of the changes. A restart rebuilds the tree. |
| QMDB | history | no | no | Its synced log. It keeps about two of the cores busy. |
| NOMT | contents | no | yes | Its tree's pages are written, with one I/O worker. |
| Firewood | contents | 101 | yes | One sync that the harness adds. |

The peers store values of any kind, here 24 bytes, with caches that hold everything. Background work counts in CPU and bytes. Proofs are of live keys under the newest root, and this harness does not verify them.

## Sustained changes and proofs, in turn with 0.3.0

Three runs in turn on an idle Zen 3 virtual machine, on 8 cores, at `7193b1c`, with 300 million entries and 32,000 MiB. Both engines ended on the same root.

```sh
bench-engine --entries 300000000 --memory-mib 32000 --serves-proofs --runs back-to-back:600,sustained:600
bench-engine --entries 300000000 --memory-mib 32000 --layer ledger --serves-proofs --proof-core 8 --warm-up 300 --runs proofs:300
MIMALLOC_PURGE_DELAY=300000 bench-engine --entries 300000000 --memory-mib 32000 --batches 600      # 0.3.0
```

| | 0.3.0 | `7193b1c` |
|---|---|---|
| 600 batches, each followed by its step of compaction, in seconds | 49.1, 48.2, 48.2, of which under 1 is proofs | 35.2, 34.8, 35.2 |
| To root, p50 in ms | 30.0, 28.4, 29.2 | 19.8, 19.1, 20.4 |
| CPU a batch, in ms | 262, 252, 257 | 178, 175, 177 |
| Millions of changes a second, drawing the traffic left out | 0.71, 0.73, 0.72, from the medians of its root and its step | 0.90, 0.91, 0.90 |
| The same, with compaction beside the batches | No such run | 0.97, 0.93, 0.98 |
| A proof at any of the 100 roots, in µs | 6.8, 7.6, 6.9, **with nothing being committed** | 10.1, 8.8, 10.3 of CPU, during commits |
| The longest of about 440,000 proofs, in ms | | 0.28, 0.10, 0.19 |

The tree layer takes a step of compaction after every batch, and this processor has no AVX-512. So it sustains less than the ledger layer did on Zen 5, above.
With a ninth core for the thread that proves, no proof waited a millisecond. The long delays on Zen 5 B were the wait for a core.
