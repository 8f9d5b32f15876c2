# Compaction on its own threads, and what auditors spend

## The problem

At 5 million changes a second, compaction's one thread fell behind. It then took half the hashing threads, and batches stalled for seconds.
It also began just as a root was being synced, on every node at once. Auditors took 80 to 100 ms of CPU a batch, and wrote 7 TB a day.

## What changed, and what each gains

| Change | Gain | How that is known |
|---|---|---|
| Each whole slice that is due gets a thread of low priority. Only compaction that is behind gets the usual priority, in a second pool. | Fewer late batches in the quietest runs, but within the noise | [Below](#five-million-a-second) |
| A step begins 40 to 140 ms after a root, at random, or sooner if batches come faster. | Not timed alone | A test of the schedule |
| An auditor's step between two batches no longer counts its time on top of them. | A third of its compaction. Its cycle of 700 batches was really 467, which explains 86 MB a second where 55 were expected. | A test that counts segments |
| The cycle is 1,200 batches, and 1,400 on auditors. The tree still gives way only to 600. | Half of the rest. With the restart's caches, a blind auditor should write 39 MB a second, or 3.4 TB a day. | Arithmetic |
| Auditors and relays keep freed memory for 15 s, not 1. | The kernel's part of an auditor's replay fell from 7.5 ms a batch to 3 | `perf`, two runs each |
| Packing hashes paths in lanes, sorts plain numbers, and overlaps two parts. | Not timed alone | |

**The longer cycle has a price.** A blind auditor holds 2.5 GB of changes, not 0.8. In 16 GiB that comes out of the page cache: by estimate 4,000 more reads a batch, and 30 to 40 ms.
`fold_cycle_batches = 467` gives the old trade. A new node also replays two or three times as many batches.

## Five million a second

`bench-engine --entries 300000000 --memory-mib 64000 --layer ledger --threads 32 --changes 500000 --interval-ms 100 --warm-up 5 --runs whole:600`, in turn with `2124f31e`.
The 32 virtual cores had no AVX-512, and their host was busy. Every run that ended had the same root.

| Files | Build | p50 / p99, ms | Late, of 600 | Seconds that cores waited for the host |
|---|---|---|---|---|
| In memory | `2124f31e` | Not done in 105 s | | 633 |
| In memory | New | 71 / 1,973 | 223 | 257 |
| In memory | `2124f31e` | 63 / 481 | 92 | 228 |
| In memory | New | 61 / 136 | 30 | 146 |
| On a disk that gave `dd` 236 MB a second | `2124f31e` | 91 / 4,814 | 288 | 118 |
| The same | New | 93 / 6,509 | 300 | 136 |

Compaction kept up: the oldest segment ended 378 to 394 batches back, where a cycle and the window are 368. But the target of no late batch is missed. In memory, lateness follows the
host's waits as closely as the build, so these runs do not prove a gain. A change takes 3.3 µs in both builds, or 17 cores, and its hashes alone 1 µs. The disk must take 700 MB a second.

## A million a second in a cluster

`KILL_AT=80 bench/cluster/crash-day.sh rootbook --seconds 64 --hot 15 --streamed --proof-rate 1000` ran once, at 20 million entries, with files in memory. Seven nodes and the generator filled
32 cores without AVX-512. A batch had 600,000 rows, and 15% of credits and debits went to 16 entries. The leader was killed at batch 80.

No root was late and no answer wrong. Roots took 56 / 119 ms, and cosigned proofs 502 / 1,413, at worst 1,472. Every batch was stored.

| | Ledger node | Proof server | Open auditor | Blind auditor | Relay, with three readers |
|---|---|---|---|---|---|
| Cores | 5.5 to 6 | 4.4 | 2.8 | 2.5 | 0.7 |

**Packing is not shown to keep up.** No small block was finished, some 35 s after the first was due. Its thread has low priority, no core was idle, and the kill came in between.
It is one thread for each size of block, so spreading parts over threads is the next thing to try.

## An auditor's CPU: missed, and worse

Ten million entries and 50,000 changes a batch, three runs in turn on a loaded machine with AVX-512. These are ms a batch, from each thread's `schedstat`.

| | `2124f31e` | `f66de0a2` | Of that, the thread that writes the restart's caches |
|---|---|---|---|
| Open | 93, 97, 96 | 127, 130, 120 | 23, 30, 27 |
| Blind | 86, 88, 83 | 116, 115, 93 | 22, 27, 16 |

The caches' 64 appends and about 11 syncs a batch cost more than was saved. A blind auditor's 90 ms at `2124f31e` were 20 of hashes, which is the floor, 38 of fetching, merging and copying,
6 in the kernel under those, 15 of compaction and scrub, and 10 of network. No function but the hash took over 6. Halving needs records that are changed in place, which is a second engine, and was not tried.

## A cosigned proof in 220 ms: out of reach in 16 GiB

| Step | Floor, ms |
|---|---|
| The root, and the way to the auditor | 66 |
| 16,000 reads for the third of the buckets that are not cached, [as timed before](folding.md#what-did-not-help). The bytes arrive and are hashed meanwhile. | 120 to 160 |
| The sync of the accepted header, and the way back | 51 |
| In all | 237 to 277 |

That is for uniform keys and blind auditors, and was not timed again. Two ways round it were thought through, and not built:

- **Keep only leaf hashes and short paths in memory**, 11 GB. The auditor could then not tell an entry from another with the same short path.
- **Send an open batch's paths before its close.** That would hide the reads, but needs a new stream through relays, and shows auditors when each row came.
