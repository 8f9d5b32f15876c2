# Runs of the copy-on-write engine

The manual's figures up to 0.3.0, for the engine alone. [The manual](runs/engine.md) has today's. The commands, `runs.txt`
and `results.jsonl` named here are those of commit `6940935`.

Unless it says otherwise, everything here ran on 8 cores of a virtual AMD EPYC (Zen 5, AVX-512) with a virtual ext4
disk. The cores were kept free, but **other work shared the memory bus and the disk**. That moves a
time by up to a half, so every repeat is given.

## Targets

| What | Target | Reached | Met |
|---|---|---|---|
| To root at 300M entries | 12 ms | 17.8 ms, and 23.6 with the machine busy | no |
| The same, against 30M | 1.5 times | 1.41 times, and 1.29 | yes |
| To root, against the fastest peer whose root depends on contents alone | 15 times | 11.1 times NOMT; 7.1 to 7.6 on Zen 3 | no |
| To durable, against the fastest peer | 8 times | 7.2 times QMDB; 5.0 to 6.3 on Zen 3 | no |
| Proofs a core, against the fastest peer | twice | 2.4 times NOMT; 2.8 to 3.3 on Zen 3 | yes |
| 300M entries in 8 GiB | holds 500 ms | p50 302 and 394 ms, but 19 batches of 400 took longer than 500 | only at the median |
| The same for an auditor in 4 GiB | holds 500 ms | p50 393 ms in one run, 555 in the other | no |
| Random reads and writes | one read a change, no writes | one request a touched bucket, no writes | yes |
| Disk an entry | 56 bytes, 68 blind | 50.0 and 64.0, plus one slice for folding | yes |
| Written a batch at 300M | 30 MB | 27.5 MB, and 29.2 blind, each with a log. A ledger node's archive comes on top | yes |
| Space after mass deletes | comes back | 1,500 MB to 25, within 750 batches of the last delete | yes |
| Restart at 300M | 60 s | 18.8 s to the next root, and 22.1 s with nothing cached | yes |
| Bulk load from CSV | 3M rows a second | 8.5M: 300M rows in 35.2 s | yes |
| Sustained changes | 1,000,000 a second | 1,000,000 in 227 ms at 30M, then 293 ms of folding. [At 300M](#large-batches), 500,000 in 130 to 178 ms | yes |

## Method

`taskset -c 0-7 bench/engine/run NAME` does a run from `bench/engine/runs.txt`. The results are in
`bench/engine/results.jsonl`. Its first four lines are from commit `79e34f3`, the `largest` ones from `3ddd28a`, and the rest from `4b6b06a`, which applies a batch in the same way.
All of them are from before outlines, which [hardly change](#large-batches) a store with the default `largest_batch`.

- A batch is 50,000 changes to unsorted, unhashed keys: 90% updates, 5% inserts and 5% deletes.
- *To root* includes hashing the keys and sorting. *Durable* adds a synced log, written meanwhile, and for such a batch its median is
  under half a millisecond later.
- Most runs begin with 700 untimed batches, so the window is full and folding has been round once. `size-30m` and `size-300m`
  then time two whole cycles. Without a cadence, a batch follows as soon as the step of folding before it ends.
- CPU and bytes are for a batch, folding included. Memory leaves out the page cache.
- Proofs are on one core, across all retained roots, and each is verified outside the timing.

## Tree size

| Run | To root, p50 | p99 | Worst | CPU | Memory | Written | Proofs/s | Busy: p50, p99, worst |
|---|---|---|---|---|---|---|---|---|
| `size-1m` | 10.6 ms | 16.3 | 18.7 | 85 ms | 1.8 GB | 3.2 MB | 247,000 | 11.9, 18.0, 21.4 |
| `size-10m` | 11.9 ms | 16.4 | 18.8 | 97 ms | 2.9 GB | 4.3 MB | 205,000 | 15.8, 22.0, 26.5 |
| `size-30m` | 12.7 ms | 17.8 | 23.1 | 106 ms | 4.4 GB | 5.0 MB | 152,000 | 18.3, 37.1, 75.8 |
| `size-100m` | 13.9 ms | 18.8 | 26.0 | 123 ms | 7.4 GB | 10.8 MB | 167,000 | 17.6, 25.1, 26.4 |
| `size-300m` | 17.8 ms | 23.5 | 32.0 | 185 ms | 15.6 GB | 27.5 MB | 146,000 | 23.6, 43.2, 61.9 |

The last column is the same run half an hour earlier, while the other cores were compiling.

Against 0.1.0 (`3c95cb9`), three runs of each in turn, with the same roots. The gain shows on Zen 5 only.

| Machine | `bench-engine` with | 0.1.0, p50 | 0.2.0, p50 |
|---|---|---|---|
| Zen 5 | `--entries 100000000 --warm-up 200 --batches 200` | 18.6, 19.1, 18.8 ms | 14.6, 15.0, 13.9 ms |
| Zen 3, idle, no AVX-512 | `--entries 30000000 --warm-up 300 --batches 300` | 19.4, 19.4, 21.8 ms | 19.0, 20.3, 21.6 ms |

On that Zen 3, 0.1.0 took 20.3 ms where the `baseline` tag took 29.3.

## Memory

These have 300M entries and close a batch every 500 ms. Each runs in a control group that counts its page cache. The
store knows the limit from the start, and the cap is set after the untimed batches. The auditor is blind, with one version.
For part of its first run, a compiler shared its cores.

| Run | To root, p50 | p99 | Worst | CPU | Memory | Written | Proofs/s | Read | Over 500 ms |
|---|---|---|---|---|---|---|---|---|---|
| `capped-24g` | 34.5 ms | 44.5 | 44.5 | 316 ms | 4.4 GB | 25.0 MB | 99,000 | 0 MB | 0 of 60 |
| `capped-8g` | 394 ms | 513 | 576 | 1,859 ms | 4.4 GB | 26.4 MB | 10,000 | 211 MB | 7 of 200 |
| `capped-8g` | 302 ms | 627 | 671 | 1,410 ms | 4.4 GB | 26.7 MB | 9,000 | 208 MB | 12 of 200 |
| `capped-4g-auditor` | 555 ms | 680 | 719 | 2,401 ms | 3.1 GB | 29.0 MB | 7,000 | 278 MB | 167 of 200 |
| `capped-4g-auditor` | 393 ms | 613 | 653 | 1,766 ms | 3.1 GB | 29.2 MB | 11,000 | 279 MB | 13 of 200 |

Under 8 and 4 GiB the disk sets the time. A batch needs about 37,000 and 47,000 reads that the cache cannot answer, going by
the share of the segments that fits, so the cadence needs **a disk that keeps up 100,000 random reads a second**. This one
gave 95,000 in a test of its own, and more when nobody else was using it. `io_uring` and direct reads were
[no faster](node-storage.md#mapped-in-memory-explicit-out-of-it).

### An auditor in 16 GiB

Each run had a virtual machine of 4 cores and 16 GiB to itself, on a shared host, with a disk that gives 100,000 to 140,000 random
reads a second. On each machine, 0.2.0 ran between two runs of `6c53f6a`. Times are p50 / p99 / worst.

```sh
bench-engine --entries 300000000 --threads 4 --memory-mib 16062 --versions 1 --fold-cycle 700 \
  --interval-ms 500 --warm-up 300 --batches 200 --blind
```

| Form | To root, 0.2.0 | `6c53f6a` | Disk reads a batch, 0.2.0 | `6c53f6a` | Memory, 0.2.0 | `6c53f6a` |
|---|---|---|---|---|---|---|
| Blind | 189 / 251 / 278 | 156 / 204 / 216 and 174 / 233 / 293 | 24,600 | 16,700 | 6.1 GB | 2.8 GB |
| Blind, another machine | 201 / 240 / 271 | 166 / 211 / 238 and 170 / 220 / 243 | 24,100 | 16,300 | 6.1 GB | 2.8 GB |
| Open | 128 / 181 / 196 | 102 / 138 / 158 and 99 / 135 / 138 | 16,200 | 5,800 | 5.9 GB | 2.7 GB |

[The journal](folding.md) has the profile, and what else was tried.

## Other traffic

At 30M entries unless the name says otherwise, once each, with the machine busy.

| Run | To root, p50 | p99 | Worst | CPU | Memory | Written | Proofs/s |
|---|---|---|---|---|---|---|---|
| `cadence-300m` | 23.4 ms | 46.0 | 55.4 | 258 ms | 15.4 GB | 25.6 MB | 95,000 |
| `sha-ni-300m` | 25.4 ms | 33.8 | 38.1 | 264 ms | 15.5 GB | 27.5 MB | 116,000 |
| `cadence` | 16.4 ms | 21.9 | 24.6 | 146 ms | 4.3 GB | 3.8 MB | 107,000 |
| `sha-ni` | 18.8 ms | 28.7 | 32.1 | 154 ms | 4.4 GB | 5.0 MB | 136,000 |
| `portable` | 23.5 ms | 26.8 | 34.9 | 192 ms | 4.4 GB | 5.0 MB | 158,000 |
| `blind` | 12.7 ms | 15.7 | 17.0 | 103 ms | 4.5 GB | 6.4 MB | 122,000 |
| `skewed` | 14.1 ms | 20.2 | 22.2 | 112 ms | 4.7 GB | 5.0 MB | 207,000 |
| `growth` | 12.8 ms | 22.1 | 27.8 | 103 ms | 4.6 GB | 4.2 MB | 149,000 |
| `deletes` | 11.3 ms | 21.5 | 32.2 | 96 ms | 4.4 GB | 5.7 MB | 370,000 |
| `changes-1` | 0.5 ms | 1.3 | 12.8 | 8 ms | 1.3 GB | 2.5 MB | 157,000 |
| `changes-1000` | 1.0 ms | 1.5 | 9.3 | 10 ms | 1.3 GB | 2.5 MB | 198,000 |
| `changes-1m` | 227 ms | 276 | 276 | 2,044 ms | 28.3 GB | 94.5 MB | 110,000 |

`cadence` closes a batch every 500 ms, so threads sleep and caches cool. `sha-ni` goes without AVX-512, and `portable` hashes one
message at a time. `growth` goes from empty to 30M, and is timed over the hundredfold from 300,000. `deletes` shrinks to 500,000
entries. Those two start with no cycle behind them.

## Large batches

A store that allows batches of 500,000, before and with [outlines](outlines.md). Three runs of each took turns while the machine was very busy, and gave the same
roots. Nothing held them to the memory that they were told of.

```sh
bench-engine --entries 300000000 --memory-mib 32000 --changes 500000 --warm-up 220 --batches 40
bench-engine --entries 300000000 --memory-mib 32000 --largest-batch 500000 --batches 300
bench-engine --entries 300000000 --memory-mib 32000 --batches 300
```

| Batches | Commit | To root, p50 | Worst | Memory | Written | Proofs/s |
|---|---|---|---|---|---|---|
| 500,000 | `ddc09ec` | 391, 400, 412 ms | 468 | 18.5 GB | 81 MB | 65,000 to 79,000 |
| | `0272b76` | 130, 176, 178 ms | 199 | 14.6 GB | 143 MB | 4,600 to 4,800 |
| 50,000 | `ddc09ec` | 41.5, 45.4, 45.9 ms | 78 | 4.5 GB | 27.5 MB | 56,000 to 84,000 |
| | `0272b76` | 20.4, 19.6, 21.5 ms | 36 | 8.1 GB | 27.5 MB | 110,000 to 142,000 |
| 50,000, with the default `largest_batch` | `ddc09ec` | 20.6, 19.4, 21.5 ms | 41 | 8.1 GB | 27.5 MB | 100,000 to 154,000 |
| | `0272b76` | 20.6, 20.0, 21.3 ms | 48 | 8.1 GB | 27.5 MB | 111,000 to 123,000 |

The last command also ran on an idle Zen 3, with `--entries 100000000 --warm-up 150 --batches 200`, in two series of four turns. The p50 was 19.2 to 22.6 ms at
`b500286`, without outlines, and 21.3 to 22.7 at `9a6bdbc` and `1cad96f`.

## Bulk load and restart

`taskset -c 0-7 bench/engine/restart target/release/rootbook books.csv`, once, on the real command. It loads 300M
rows (6.1 GB, held in memory) with `init`, and submits 720 batches to a lone ledger node. Then it kills the node, and times
from its start until one more batch is saved, replay included. The machine's host may have cached the disk for the cold start.
A restart under a memory cap was not timed, and will take longer, since replay then reads from the disk.

## Peers

`taskset -c 0-7 bench/peers/run --entries 30000000 --systems rootbook,nomt,qmdb` takes about 7 minutes. A run gives each system
the same batches on the same 8 cores, one system after another. These are all the runs of the engine and harness as of commit `a77b00f`:

- **Zen 5**: one run, built at `bc7a68c` where both are the same, while a test suite shared the disk and the memory bus.
- **Zen 3**: three runs on an otherwise idle virtual machine, which has no AVX-512.

| System (untimed + timed batches) | Run | To root, p50 | Durable, p50 | p99 | CPU | Written | Memory | Proofs/s |
|---|---|---|---|---|---|---|---|---|
| Rootbook (700 + 600) | Zen 5 | 15.4 ms | 15.6 ms | 31.3 | 128 ms | 5.0 MB | 4.3 GB | 165,000 |
| | Zen 3, first | 21.7 ms | 21.8 ms | 27.0 | 171 ms | 5.0 MB | 4.3 GB | 219,000 |
| | Zen 3, second | 21.8 ms | 21.9 ms | 27.4 | 172 ms | 5.0 MB | 4.3 GB | 177,000 |
| | Zen 3, third | 22.8 ms | 23.0 ms | 28.9 | 179 ms | 5.0 MB | 4.3 GB | 199,000 |
| NOMT 1.0.5 (20 + 40) | Zen 5 | 170 ms | 1,110 ms | 1,388 | 2,233 ms | 424 MB | 4.6 GB | 69,700 |
| | Zen 3, first | 154 ms | 986 ms | 1,214 | 1,886 ms | 424 MB | 4.4 GB | 67,400 |
| | Zen 3, second | 166 ms | 1,298 ms | 1,904 | 2,272 ms | 424 MB | 4.6 GB | 55,500 |
| | Zen 3, third | 164 ms | 1,211 ms | 3,743 | 2,231 ms | 424 MB | 4.6 GB | 69,800 |
| QMDB, `commonware-storage` 2026.10 (700 + 300) | Zen 5 | 90 ms | 113 ms | 180 | 219 ms | 12.2 MB | 12.8 GB | 8,900 |
| | Zen 3, first | 108 ms | 138 ms | 161 | 234 ms | 12.1 MB | 12.8 GB | 6,500 |
| | Zen 3, second | 92 ms | 117 ms | 140 | 204 ms | 12.1 MB | 12.8 GB | 6,900 |
| | Zen 3, third | 89 ms | 114 ms | 148 | 201 ms | 12.1 MB | 12.8 GB | 7,000 |

How many times faster Rootbook was, within each run:

| What | Against | Target | Zen 5 | Zen 3 | Met |
|---|---|---|---|---|---|
| To root | NOMT | 15 | 11.1 | 7.1, 7.6, 7.2 | in no run |
| To durable | QMDB | 8 | 7.2 | 6.3, 5.3, 5.0 | in no run |
| Proofs a core | NOMT | 2 | 2.4 | 3.3, 3.2, 2.8 | in every run |

The two slowest peers ran once, on Zen 3 at commit `8236390`, with fewer batches than their defaults. They ran at the same time,
on different cores and one disk.

| System (untimed + timed batches) | To root, p50 | Durable, p50 | p99 | CPU | Written | Proofs/s |
|---|---|---|---|---|---|---|
| Firewood 0.3.1 (103 + 12) | 1,278 ms | 4,108 ms | 4,761 | 9,029 ms | 634 MB | 42,000 |
| `jmt` 0.12 on RocksDB (3 + 10) | 2,593 ms | 3,075 ms | 4,687 | 4,604 ms | 411 MB | 7,700 |

### Where the work differs

| System | Root depends on | Proves old roots | Also |
|---|---|---|---|
| Rootbook | contents | 100 | Durable means a synced log of the changes. It writes no tree nodes, so a restart rebuilds them. Folding runs between batches, and counts in CPU and bytes but not in latency. |
| NOMT | contents | no | It writes tree pages with every batch. Its durable time includes writes after its durability point, which it does not report. SHA-256, one I/O worker (its default is three), no rollback log. Each proof is timed with a read of the value. |
| QMDB | history | no | This variant cannot prove absence, and does not hash keys into paths. Batches go through the plain write interface, not the staged one. Its CPU time shows that it keeps only about two of the 8 cores busy. Pruning counts as folding does. |
| Firewood | contents | 101 | It never syncs, so the harness adds one sync. **This version understates it**: a survey on Zen 5, outside this harness, timed 0.8 at 138 ms to root, ahead of NOMT. Only 0.3.1 could be had from the registry. |
| `jmt` | contents | all | It is not pruned, and hashes on one thread. |

The peers store arbitrary values, here of 24 bytes, with caches sized to hold everything. Rootbook stores only its own fixed records.
Proofs are for live keys under the newest root, on one thread for 2 s, and this harness does not verify them. With under 100 timed
batches, p99 is the worst batch. [The journal](peers.md) has the earlier figures.

## Where the time goes

A profile at 300M entries, as shares of all CPU time:

| Part | Share |
|---|---|
| SHA-256 kernels | 23% |
| Fetching and gathering siblings' hashes, mostly waiting for memory | 15% |
| Descending, about half of it waiting for memory | 9% |
| Reading buckets | 5% |
| Merging updates into buckets | 4% |
| Folding and clearing new pages, which no root waits for | 23% |
| Everything else, none of it over 1% | 21% |

The 12 ms were missed because a change reads or writes about 35 scattered cache lines, and on this machine that does not hide
behind hashing. What was tried is in [rehashing](rehashing.md) and [node storage](node-storage.md).
