# The main job at `d6713913`, in turn with `76499c28`

No answer was wrong in any of the twelve loads. Auditors took about a third less CPU, and about half the memory.
**The new code had more late roots, 15 of 240 against 5, and its proof servers wrote more.** Both builds had stalls of a second or more, whose cause was not found.

## Method

One AMD EPYC virtual machine had 32 cores without AVX-512, 128 GiB, Linux 6.18 and ext4. It ran nothing else, but its host had other tenants.
Every role and the generator shared those cores and one disk, over loopback. The store and the anchor were a folder on that disk.

Each commit was built by `cargo build --release --locked --package rootbook`, and ran its own generator. They ran in turn, old first, three times each with no warm-up. A run was these two loads, each on a new cluster:

```sh
load() { target/release/rootbook bench cluster --json --scratch "$DIR" --entries 10000000 --streamed "$@"; }
load --seed 4117 --traffic skewed --auditors 6 --seconds 25
load --seed 9203 --traffic uniform --auditors 2 --relays 1 --changes 200000 --max-rows 200000 --seconds 15
```

Both had three ledger nodes, two proof servers, a batch every 500 ms and 20,000 proofs a second.
Every proof and the final root were checked against the model. No proof failed, and every auditor cosigned every root. The first eight digits of the last root were the same in all six runs of a load.

Times are in milliseconds, as p50 / p99. With 50 or 30 batches, a root's p99 is the worst one. A root is late if it takes over 500 ms.
The backlog is the most batches that had closed and lacked some auditor's cosignature, sampled each second.

| Run | Old: seconds that the machine's cores waited for the host's, summed | New: the same |
|---|---|---|
| 1 | 46.1 | 16.2 |
| 2 | 2.6 | 0.3 |
| 3 | 9.2 | 16.4 |

## 100,000 skewed changes a second

There were four relays, two open auditors and four blind ones. Each run had 50 batches and 500,000 proofs.

| Run | Root | Late | Cosigned | Every auditor | Backlog | Proof | Stale proofs | Wrong |
|---|---|---|---|---|---|---|---|---|
| Old 1 | 11.3 / 1,700 | 4 | 75 / 2,411 | 80 / 2,413 | 4 | 3.9 / 575 | 1,200 | 0 |
| New 1 | 10.3 / 924 | 2 | 75 / 1,084 | 76 / 1,087 | 2 | 4.0 / 9.7 | 0 | 0 |
| Old 2 | 9.9 / 607 | 1 | 70 / 693 | 71 / 695 | 1 | 3.8 / 9.2 | 0 | 0 |
| New 2 | 8.5 / 14 | 0 | 72 / 101 | 73 / 103 | 0 | 3.8 / 9.4 | 0 | 0 |
| Old 3 | 10.5 / 264 | 0 | 72 / 280 | 75 / 281 | 0 | 3.9 / 10.2 | 0 | 0 |
| New 3 | 9.9 / 937 | 4 | 75 / 1,309 | 77 / 1,378 | 2 | 3.9 / 123 | 0 | 0 |

Each cell below has the mean of a role's processes, for runs 1, 2 and 3. Memory is what was resident at the end, with mapped files.

| Role | Cores, old | New | MiB, old | New | MB written a second, old | New |
|---|---|---|---|---|---|---|
| Open auditor | 0.24, 0.20, 0.20 | 0.14, 0.12, 0.13 | 1,531, 1,515, 1,511 | 985, 991, 1,006 | 22, 22, 21 | 7, 7, 7 |
| Blind auditor | 0.22, 0.17, 0.17 | 0.11, 0.10, 0.11 | 1,639, 1,627, 1,619 | 854, 864, 869 | 22, 21, 21 | 4, 4, 4 |
| Ledger node | 0.84, 0.73, 0.73 | 0.77, 0.66, 0.73 | 2,048, 2,041, 2,042 | 2,048, 2,040, 2,048 | 71, 71, 75 | 74, 77, 73 |
| Proof server | 1.27, 1.13, 1.14 | 1.18, 1.05, 1.15 | 2,071, 2,082, 2,076 | 2,101, 2,097, 2,097 | 17, 18, 17 | 20, 21, 21 |
| Relay | 0.08, 0.06, 0.06 | 0.07, 0.06, 0.06 | 188, 184, 183 | 206, 206, 208 | 3, 3, 3 | 3, 3, 3 |
| Generator | 1.26, 1.20, 1.20 | 1.23, 1.11, 1.20 | 349, 298, 337 | 306, 276, 296 | 0 | 0 |

## 400,000 uniform changes a second

There were one relay, one open auditor and one blind one. Each run had 30 batches and 300,000 proofs, none of them stale. The time to every auditor was within 0.1 of the time to a cosigned proof.

| Run | Root | Late | Cosigned | Backlog | Proof | Wrong |
|---|---|---|---|---|---|---|
| Old 1 | 25.5 / 222 | 0 | 252 / 342 | 0 | 5.1 / 22.3 | 0 |
| New 1 | 20.0 / 1,116 | 2 | 201 / 1,164 | 2 | 4.6 / 50.3 | 0 |
| Old 2 | 20.1 / 42 | 0 | 222 / 522 | 1 | 4.4 / 11.8 | 0 |
| New 2 | 17.3 / 37 | 0 | 181 / 394 | 0 | 4.2 / 11.2 | 0 |
| Old 3 | 28.6 / 472 | 0 | 287 / 697 | 1 | 4.4 / 12.9 | 0 |
| New 3 | 87.9 / 920 | 7 | 362 / 1,674 | 3 | 4.6 / 134 | 0 |

No run's backlog was growing.

| Role | Cores, old | New | MiB, old | New | MB written a second, old | New |
|---|---|---|---|---|---|---|
| Open auditor | 0.88, 0.81, 0.79 | 0.59, 0.54, 0.58 | 1,949, 1,938, 1,954 | 1,073, 1,050, 1,100 | 73, 72, 63 | 38, 39, 39 |
| Blind auditor | 0.77, 0.70, 0.69 | 0.48, 0.44, 0.48 | 2,011, 2,018, 2,072 | 1,000, 1,011, 1,008 | 79, 78, 68 | 27, 26, 28 |
| Ledger node | 2.16, 2.01, 2.05 | 2.15, 1.88, 2.07 | 2,961, 2,958, 3,006 | 2,943, 2,972, 3,022 | 171, 178, 145 | 166, 168, 124 |
| Proof server | 1.87, 1.73, 1.76 | 1.87, 1.67, 1.83 | 3,436, 3,471, 3,463 | 3,501, 3,474, 3,541 | 52, 51, 51 | 70, 70, 65 |
| Relay | 0.22, 0.20, 0.21 | 0.23, 0.21, 0.23 | 263, 258, 263 | 277, 287, 302 | 18, 18, 18 | 18, 18, 18 |
| Generator | 1.47, 1.40, 1.42 | 1.50, 1.32, 1.45 | 375, 360, 409 | 375, 329, 353 | 0 | 0 |

## The leader's stages

These are medians of the time from receiving the close, for runs 1, 2 and 3.

| Load | Build | Computed | Agreed | Sealed | Anchored |
|---|---|---|---|---|---|
| Skewed | Old | 4.1, 3.5, 3.9 | 4.4, 3.9, 4.1 | 6.0, 5.6, 5.7 | 7.8, 7.1, 7.2 |
| Skewed | New | 4.0, 3.2, 4.0 | 4.4, 3.6, 4.3 | 6.0, 5.0, 6.1 | 6.8, 5.6, 7.0 |
| Uniform | Old | 11.1, 9.5, 10.6 | 11.8, 11.0, 11.0 | 14.6, 12.9, 15.7 | 17.9, 15.6, 20.5 |
| Uniform | New | 10.3, 10.0, 11.6 | 11.1, 10.2, 12.0 | 13.3, 12.4, 32.0 | 14.9, 14.1, 43.6 |

## Where the new code is slower

- **The worst roots at the high rate.** Two new runs of three had late roots, and no old run had any. Those two also had the worst p99 of cosigned proofs and of proofs.
  In New 3 the median was three times that of any old run. Its leader computed as soon as usual, and lost its time in the seal and the anchor, which both wait for the disk.
- **Proof servers write more,** by about a fifth at the usual rate and a third at the high one. `d6713913` has them keep each batch until the store has packed it, but that change was not timed alone.
- **Relays hold about 20 MiB more.** At the high rate their CPU was 3 to 10% higher in each pair.
- **The median to a cosigned proof did not improve at the usual rate:** 72 to 75, against 70 to 75.

## What this does not show

The stalls came in the runs that waited for the host, and New 2, which hardly waited, was the best of all. But Old 1 waited longest and had no late root at the high rate, and the waits were counted over both loads together.
So these runs neither show that the new code causes the stalls nor clear it. To settle that, repeat the second load more times with `--follower-scratch` on another disk, and with `--table` on the new build.

The gain in a root's median is small: at the usual rate the ranges overlap. At 10 million entries everything fits in memory, so these figures do not stand for 300 million.

## The stalls are the disk's

The second load was run again for 20 s, at `76499c28` and `ed6c38ba` in turn, on a like machine. Beside it, a script overwrote 4 KiB on the same disk and synced it every 20 ms, and another only slept.

| Run | Root, p50 / worst | Late, of 40 | The slowest root: agreed, sealed, anchored | Bare syncs over 150 ms | Seconds stolen |
|---|---|--:|---|---|--:|
| Old 1 | 38 / 245 | 0 | 10, 81, 152 | None | 0.7 |
| New 1 | 25 / 372 | 0 | 8, 74, 210 | 3, of up to 292 | 1.4 |
| Old 2 | 32 / 339 | 0 | 11, 26, 155 | 3, of up to 177 | 6.0 |
| New 2 | 20 / 69 | 0 | 13, 38, 59 | None | 7.1 |
| Old 3 | 20 / 167 | 0 | 8, 126, 129 | 1, of 158 | 1.4 |
| New 3 | 123 / 718 | 5 | 41, 238, 416 | 10, of up to 340 | 212 |

- **Every slowest root lost its time in syncs,** and a bare sync stalled as long under either build. No sleep ever did. A root waits for the log's sync, the folder's two and `seen`'s, so it can meet several stalls.
- **Both builds wrote about 400 MB a second** to that one disk, from eight nodes, and up to 700 in bursts. The new one wrote no more in all.
- The only late roots came in the run whose host took a fifth of the cores, as before.

So nothing here points to the new code. One stall makes several roots late, so 15 against 5 was a few stalls against fewer. Three runs each cannot rule out a small difference. The remedy is a disk of its own for each ledger node.
