# The main job at 0.4.0, in turn with `76499c28` and the baseline

In all 39 loads no answer was wrong, no root was late, and no proof was stale or failed.

- **The target for one machine, 5 / 8 ms, is missed.** A root took 7.2 to 7.8 / 10 to 15, and `76499c28` took 7.1 to 7.3 / 12 to 20.
- **Against `76499c28`,** with 30 auditors, a cosigned proof came 17% sooner when streamed and 8% sooner when whole. Auditors took 36 to 38% less CPU, and about half the memory. A whole batch's root was no sooner.
- **Against the baseline,** `fc4f0c9`, a whole batch's root took 38 ms for 47, and its cosigned proof 119 for 232. Streamed, which the baseline cannot do, they took 9.2 and 99. **A proof's median doubled,** from 1.7 to 3.5.

The last two points compare the middle run of three, at p50.

## Method

Each comparison had a fresh AMD EPYC virtual machine of 32 cores without AVX-512, 128 GiB, Linux 6.18 and ext4. It ran nothing else, but its host had other tenants.
Every role and the generator shared it, over loopback. The store and the anchor were a folder on the ledger nodes' one disk.

Each commit was built by `cargo build --release --locked --package rootbook`, and ran its own generator. The baseline has no `Cargo.lock`, so it was given the new code's, and built without `--locked`.
They ran in turn, old first, three times each with no warm-up. `$N` is the run's number, and each load had a new cluster:

```sh
load() { target/release/rootbook bench cluster --json --traffic skewed --scratch "$DIR" --follower-scratch /dev/shm "$@"; }
```

Unless its flags say otherwise, a load has three ledger nodes, two proof servers, four relays, 30 auditors, 50,000 changes every 500 ms and 20,000 proofs a second.
Every proof and the last root were checked against the model, and every auditor cosigned every root.

Times are in milliseconds, as p50 / p99. A root, a cosigned proof and every auditor are timed from the close. The leader's stages are medians, from receiving it.
Cores and MiB are the mean of a role's processes, for runs 1, 2 and 3. Memory is what was resident at the end, with mapped files.
Stolen time is from `/proc/stat`, summed over the cores. It includes making the cluster, except in the first table.

## `225a3977` against `76499c28`

Both builds ended each load with the same first six digits of the root. At no second's end did a closed batch lack a cosignature.

### The target for one machine

These are the conditions under which the target was set, but then the reads of the anchor for freshness were off. Here they are on in both builds.

```sh
rootbook bench init c --entries 2000000 --seed 6151$N --provers 1 --relays 1 --auditors 1 --base-port 19000
sed -i 's/^share = .*/share = 1.0/' c/ledger-*/node.toml
for node in ledger-1:0-5 ledger-2:6-11 ledger-3:12-17 prover-1:18-21 relay-1:22-25 auditor-1:22-25; do
    taskset -c "${node#*:}" rootbook node "c/${node%:*}" &
done
# Once `rootbook status -c c` says that all are ready:
taskset -c 28-31 rootbook bench cluster -c c --json --traffic skewed --streamed --proof-rate 10000 --seconds 75
```

Each run had 150 batches, and all nodes' files were on the one disk.

| Run | Root, with the worst | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| Old 1 | 7.1 / 19.6 / 20.3 | 76 / 133 | 76 / 133 | 3.0 / 6.2 | 3.0, 3.2, 4.2, 5.4 | 0.3 |
| New 1 | 7.2 / 10.1 / 10.4 | 60 / 105 | 60 / 105 | 3.2 / 6.5 | 3.3, 3.4, 4.7, 5.3 | 0.6 |
| Old 2 | 7.1 / 13.0 / 13.7 | 74 / 159 | 74 / 159 | 3.1 / 6.2 | 3.1, 3.3, 4.3, 5.6 | 0.3 |
| New 2 | 7.8 / 15.1 / 15.1 | 62 / 100 | 62 / 100 | 3.2 / 6.9 | 3.6, 3.7, 5.1, 5.7 | 0.5 |
| Old 3 | 7.3 / 12.2 / 16.6 | 74 / 134 | 74 / 134 | 3.1 / 6.3 | 3.1, 3.3, 4.4, 5.7 | 0.3 |
| New 3 | 7.3 / 12.4 / 18.5 | 61 / 101 | 61 / 101 | 3.1 / 6.4 | 3.4, 3.5, 4.8, 5.4 | 0.3 |

[Writing the anchor beside the seal](../anchor-beside-the-seal.md) cut the wait after the seal from 1.3 to 0.6. But the result came 0.3 to 0.5 later, and the seal took about 0.2 longer, so the root gained nothing. Why was not traced.
Computing takes 3.4, the seal and the anchor 2.0, and the way to the leader and back 1.9. So 5 needs a third off all of them.

### 30 auditors, streamed

`load --entries 10000000 --seconds 25 --seed 7243$N --streamed`, with 50 batches a run.

| Run | Root | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| Old 1 | 13.1 / 27.1 | 142 / 284 | 165 / 354 | 3.9 / 14.6 | 4.3, 5.0, 6.6, 9.2 | 4.4 |
| New 1 | 10.0 / 17.8 | 108 / 188 | 130 / 222 | 3.7 / 10.8 | 4.0, 4.6, 6.0, 6.6 | 11.1 |
| Old 2 | 10.7 / 18.4 | 131 / 224 | 146 / 267 | 4.0 / 14.3 | 4.3, 4.4, 5.8, 7.4 | 14.1 |
| New 2 | 9.5 / 15.2 | 105 / 173 | 127 / 209 | 3.7 / 10.6 | 4.1, 4.5, 6.0, 6.7 | 8.5 |
| Old 3 | 9.9 / 20.1 | 128 / 223 | 145 / 245 | 3.8 / 13.0 | 3.9, 4.2, 5.6, 7.2 | 4.7 |
| New 3 | 9.8 / 15.9 | 114 / 190 | 134 / 227 | 3.8 / 11.5 | 4.2, 4.8, 6.4, 6.8 | 15.5 |

| Role | Cores, old | New | MiB, old | New |
|---|---|---|---|---|
| Open auditor | 0.29, 0.22, 0.21 | 0.13, 0.14, 0.14 | 1,497, 1,501, 1,493 | 830, 829, 842 |
| Blind auditor | 0.26, 0.18, 0.18 | 0.11, 0.11, 0.12 | 1,625, 1,620, 1,612 | 783, 789, 786 |
| Ledger node | 0.81, 0.79, 0.75 | 0.75, 0.75, 0.78 | 1,942, 1,941, 1,922 | 1,914, 1,907, 1,919 |
| Proof server | 1.25, 1.22, 1.19 | 1.22, 1.20, 1.25 | 2,053, 2,078, 2,091 | 1,989, 2,070, 2,068 |
| Relay | 0.16, 0.14, 0.13 | 0.15, 0.15, 0.16 | 180, 180, 183 | 190, 195, 195 |
| Generator | 1.25, 1.26, 1.22 | 1.27, 1.24, 1.28 | 284, 296, 329 | 535, 545, 554 |

### 30 auditors, whole

`load --entries 10000000 --seconds 25 --seed 8369$N`, with 50 batches a run.

| Run | Root | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| Old 1 | 41 / 54 | 150 / 252 | 170 / 285 | 3.8 / 13.3 | 30.6, 31.1, 33.0, 34.7 | 11.9 |
| New 1 | 41 / 53 | 134 / 213 | 156 / 258 | 3.6 / 11.3 | 29.2, 30.8, 32.6, 33.4 | 12.9 |
| Old 2 | 39 / 48 | 141 / 227 | 161 / 265 | 3.7 / 12.3 | 29.0, 29.2, 30.8, 32.7 | 1.2 |
| New 2 | 40 / 55 | 132 / 207 | 155 / 230 | 3.7 / 11.9 | 29.4, 30.3, 32.7, 33.9 | 7.9 |
| Old 3 | 40 / 52 | 144 / 245 | 164 / 276 | 3.8 / 12.7 | 30.0, 30.1, 31.9, 33.3 | 1.3 |
| New 3 | 39 / 55 | 130 / 206 | 150 / 242 | 3.5 / 11.1 | 29.0, 30.0, 32.0, 32.3 | 6.2 |

| Role | Cores, old | New | MiB, old | New |
|---|---|---|---|---|
| Open auditor | 0.23, 0.21, 0.23 | 0.15, 0.14, 0.14 | 1,514, 1,508, 1,513 | 834, 828, 838 |
| Blind auditor | 0.20, 0.18, 0.19 | 0.12, 0.12, 0.12 | 1,616, 1,614, 1,614 | 786, 783, 788 |
| Ledger node | 0.42, 0.39, 0.41 | 0.41, 0.40, 0.39 | 1,917, 1,902, 1,908 | 1,896, 1,904, 1,880 |
| Proof server | 1.25, 1.16, 1.23 | 1.24, 1.25, 1.20 | 2,103, 2,103, 2,094 | 2,093, 2,053, 2,131 |
| Relay | 0.14, 0.13, 0.14 | 0.15, 0.15, 0.15 | 181, 183, 184 | 193, 186, 195 |
| Generator | 1.03, 0.97, 1.01 | 1.02, 1.04, 1.00 | 335, 322, 332 | 567, 572, 561 |

In both forms, relays took about a tenth more CPU in the middle run. Ledger nodes wrote as much as before: 70 MB a second each when streamed, and 23 to 25 when whole.

### 100 auditors and 17 relays

`load --entries 100000 --changes 1000 --auditors 100 --relays 17 --proof-rate 1000 --seconds 10 --streamed --seed 9473$N`, with 20 batches a run.

| Run | Root | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| Old 1 | 8.1 / 14.1 | 64 / 85 | 81 / 107 | 0.7 / 5.3 | 2.8, 2.7, 4.0, 5.3 | 0.3 |
| New 1 | 8.0 / 11.7 | 52 / 81 | 68 / 104 | 0.8 / 4.6 | 2.7, 3.5, 4.9, 5.4 | 0.8 |
| Old 2 | 8.5 / 15.3 | 59 / 89 | 75 / 107 | 0.7 / 4.9 | 2.6, 2.8, 4.0, 5.3 | 0.1 |
| New 2 | 8.1 / 15.2 | 52 / 80 | 64 / 92 | 0.8 / 4.7 | 2.8, 3.2, 4.7, 5.4 | 1.5 |
| Old 3 | 9.2 / 13.8 | 70 / 82 | 88 / 103 | 0.8 / 6.5 | 2.7, 2.9, 4.0, 5.6 | 1.5 |
| New 3 | 8.0 / 15.5 | 48 / 82 | 59 / 102 | 0.7 / 4.6 | 2.7, 2.8, 4.1, 4.9 | 0.1 |

| Role | Cores, old | New | MiB, old | New |
|---|---|---|---|---|
| Open auditor | 0.044, 0.043, 0.046 | 0.045, 0.045, 0.042 | 168, 171, 174 | 174, 179, 177 |
| Blind auditor | 0.029, 0.028, 0.030 | 0.032, 0.032, 0.030 | 145, 154, 154 | 156, 155, 159 |
| Ledger node | 0.222, 0.222, 0.243 | 0.243, 0.252, 0.234 | 1,228, 1,165, 1,083 | 1,166, 1,098, 1,109 |
| Proof server | 0.388, 0.371, 0.412 | 0.358, 0.364, 0.337 | 200, 207, 196 | 220, 228, 215 |
| Relay | 0.110, 0.103, 0.114 | 0.102, 0.099, 0.092 | 128, 114, 124 | 122, 126, 109 |
| Generator | 0.254, 0.255, 0.280 | 0.291, 0.296, 0.271 | 257, 251, 256 | 404, 421, 392 |

Every auditor kept up, and the median to a cosigned proof fell from 64 to 52. Its worst hardly moved.
[Sending a cosignature to three relays](../slow-machines.md) should cut the posts from 1,700 a batch to 300, but posts were not counted. Relays took 10% less CPU and proof servers 8% less, so the old cost was small on loopback.

## `112ab7cc` against the baseline

[The baseline](../baseline.md) takes only whole batches. It has no anchor and no store, so the new code does more for each root and each proof.
The two generators make different books of the same size. In four of the baseline's six loads one closed batch lacked a cosignature at some second's end, and in none of the new code's.

### 30 auditors, whole

`load --entries 10000000 --seconds 50 --seed 3527$N`, with 100 batches a run.

| Run | Root, with the worst | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| Old 1 | 54 / 94 / 98 | 250 / 458 | 300 / 529 | 1.7 / 13.9 | 44.4, 47.4, 49.8 | 1.6 |
| New 1 | 41 / 64 / 82 | 131 / 210 | 152 / 252 | 3.5 / 11.5 | 28.4, 30.5, 32.7, 34.0 | 3.8 |
| Old 2 | 47 / 62 / 69 | 227 / 383 | 271 / 459 | 1.7 / 11.4 | 41.8, 44.2, 45.8 | 1.8 |
| New 2 | 37 / 46 / 48 | 118 / 178 | 143 / 223 | 3.5 / 10.6 | 26.9, 28.4, 30.4, 30.9 | 2.5 |
| Old 3 | 47 / 68 / 69 | 232 / 377 | 270 / 466 | 1.7 / 11.5 | 41.7, 43.0, 45.0 | 1.9 |
| New 3 | 38 / 52 / 53 | 119 / 190 | 144 / 235 | 3.5 / 10.7 | 27.4, 28.8, 31.0, 31.3 | 1.8 |

| Role | Cores, old | New | MiB, old | New |
|---|---|---|---|---|
| Open auditor | 0.33, 0.31, 0.32 | 0.15, 0.12, 0.13 | 1,012, 1,000, 998 | 832, 828, 834 |
| Blind auditor | 0.29, 0.27, 0.28 | 0.12, 0.11, 0.11 | 1,153, 1,145, 1,150 | 784, 787, 781 |
| Ledger node | 0.65, 0.53, 0.55 | 0.43, 0.36, 0.38 | 1,869, 1,865, 1,850 | 2,289, 2,159, 2,170 |
| Proof server | 1.53, 1.45, 1.45 | 1.23, 1.12, 1.20 | 1,667, 1,631, 1,672 | 2,625, 2,595, 2,642 |
| Relay | 0.11, 0.10, 0.10 | 0.17, 0.14, 0.14 | 161, 162, 156 | 194, 195, 191 |
| Generator | 1.12, 1.10, 1.09 | 0.98, 0.96, 1.00 | 392, 320, 341 | 571, 596, 576 |

### The same batches, streamed

Only the new code ran this, as the last load of each of its runs. It ended at the same roots as when whole.

| Run | Root, with the worst | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| New 1 | 9.2 / 13.0 / 13.7 | 99 / 160 | 119 / 209 | 3.6 / 9.7 | 3.9, 4.3, 5.7, 6.2 | 3.9 |
| New 2 | 9.2 / 13.3 / 17.1 | 96 / 153 | 120 / 192 | 3.6 / 9.3 | 4.0, 4.3, 5.7, 6.2 | 4.1 |
| New 3 | 9.7 / 13.4 / 13.7 | 103 / 180 | 125 / 216 | 3.7 / 10.1 | 4.1, 4.6, 6.1, 6.7 | 6.7 |

| Role | Cores | MiB |
|---|---|---|
| Open auditor | 0.13, 0.13, 0.14 | 829, 833, 831 |
| Blind auditor | 0.11, 0.11, 0.11 | 787, 784, 781 |
| Ledger node | 0.72, 0.72, 0.78 | 2,285, 2,198, 2,298 |
| Proof server | 1.20, 1.17, 1.26 | 2,607, 2,586, 2,644 |
| Relay | 0.14, 0.14, 0.15 | 198, 190, 196 |
| Generator | 1.22, 1.23, 1.30 | 601, 575, 588 |

### 400,000 changes a second, whole

`load --entries 10000000 --seconds 25 --seed 4639$N --auditors 2 --relays 1 --changes 200000 --max-rows 200000`, with 50 batches a run.

| Run | Root | Cosigned | Every auditor | Proof | The leader: computed, agreed, sealed, anchored | Seconds stolen |
|---|---|---|---|---|---|--:|
| Old 1 | 103 / 169 | 320 / 584 | 321 / 584 | 1.7 / 13.7 | 88.8, 97.7, 100.9 | 0.3 |
| New 1 | 82 / 109 | 225 / 325 | 225 / 326 | 3.8 / 12.7 | 61.8, 64.4, 67.1, 68.1 | 0.4 |
| Old 2 | 104 / 162 | 333 / 700 | 333 / 700 | 1.8 / 14.2 | 91.7, 99.1, 101.2 | 0.5 |
| New 2 | 84 / 114 | 231 / 325 | 231 / 325 | 3.8 / 12.5 | 63.6, 65.5, 67.9, 69.0 | 1.2 |
| Old 3 | 103 / 157 | 320 / 617 | 320 / 617 | 1.7 / 17.5 | 88.2, 99.0, 100.8 | 0.4 |
| New 3 | 84 / 102 | 228 / 312 | 228 / 312 | 3.8 / 12.6 | 62.6, 64.8, 67.5, 68.1 | 0.3 |

| Role | Cores, old | New | MiB, old | New |
|---|---|---|---|---|
| Open auditor | 0.82, 0.86, 0.85 | 0.30, 0.32, 0.32 | 1,167, 1,162, 1,181 | 941, 953, 971 |
| Blind auditor | 0.69, 0.73, 0.73 | 0.25, 0.27, 0.27 | 1,346, 1,337, 1,337 | 909, 889, 909 |
| Ledger node | 1.58, 1.62, 1.63 | 0.92, 0.97, 0.94 | 2,466, 2,493, 2,530 | 2,670, 2,652, 2,675 |
| Proof server | 2.01, 2.10, 2.07 | 1.32, 1.38, 1.34 | 2,121, 2,151, 2,173 | 3,175, 3,193, 3,269 |
| Relay | 0.10, 0.11, 0.10 | 0.13, 0.14, 0.14 | 168, 184, 152 | 290, 303, 304 |
| Generator | 1.15, 1.20, 1.15 | 1.05, 1.10, 1.04 | 329, 356, 383 | 639, 612, 611 |

### Where the baseline does better

- **A proof's median is half the new code's.** Its p99 is no lower. Each round for freshness now includes [a look at the anchor](../one-look-for-a-round.md), which is the likely cause, but it was not timed alone.
- **Its ledger nodes write about half as much:** 12 MB a second each against 23, and 33 against 80 at the high rate. The new code wrote 72 when streamed.
- **Its proof servers hold about 1 GiB less,** and its ledger nodes 0.1 to 0.4 less.
- **Its relays take less CPU:** 0.10 of a core against 0.14.

## What this does not show

- A true p99. With 50 batches or fewer it is the worst root, and with 100 or 150 the second worst.
- Full size, or distance. At 10 million entries everything fits in memory, and the auditors were on loopback.
- Followers' disks. Except in the first table their files were in memory, since [sharing the ledger's disk stalls its syncs](main-job-after-the-first-changes.md#the-stalls-are-the-disks). So their syncs cost nothing, which flatters the times to a cosigned proof in every build.
