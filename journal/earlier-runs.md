# Runs before open batches

The manual's figures for the copy-on-write engine, when every batch was sent whole. The generator encoded batches beforehand and did not
write `seen`, so its roots are sooner than an exchange saw them. [The manual](../docs/performance.md) has today's.

Every run checked every answer, and none was wrong. Times are in milliseconds, as p50 / p99 / worst.

## On separate machines

300 million entries, 50,000 changes every 500 ms, 20,000 proofs a second, and TLS on every port. Each node had a virtual machine of
its own: AMD EPYC (Zen 5), 4 GiB a core, one virtual disk. The hosts were shared with other work, and some machines may have had the same host.

| Nodes | Cores each | |
|---|---|---|
| 3 ledger nodes, 2 proof servers | 8 | Pins off, and 3.5 GB of deltas kept, to fit the disks. |
| A generator of batches, and one of proofs | 8 | |
| 5 relays | 4 | CUBIC and [the settings for distant auditors](../crates/feed/src/lib.rs), as on every machine. |
| 30 auditors, 7 of them open, of which 20 must cosign | 4 | 100 ms away. Their data does not fit their memory. |

Traffic crossed tunnels, with round trips of 2 to 3.4 ms. Sending a batch took 6 to 27 ms, by the pair of machines. **The ledger had three of the
best-connected of twelve, and the better of two leaders that were tried.** A relay and two auditors that were slow in a rehearsal were replaced.

### An hour

```sh
rootbook bench cluster -c c --seconds 3600 --start-at T --timeline roots.jsonl --proof-rate 0
rootbook bench cluster -c c --seconds 3600 --start-at T --timeline proofs.jsonl --proofs-only
```

One run, at `054798c`: 7,200 batches and 72,000,000 proofs, none wrong, stale, refused or failed. A 31st auditor joined, empty, in minute 33.

| What | Target | Reached | Met | Floor, estimated |
|---|---|---|---|---|
| Close to published root | p99 50 | 44 / 75 / 215 | no | 33: the stages below |
| Roots later than 500 ms | none | none | yes | |
| Close to a proof cosigned by 20 | p99 500 | 393 / 470 / 573 | yes | 300: a root, a round trip and an auditor's disk reads |
| Close to every auditor, except while the 31st caught up | 1,000 | worst 1,139, and over 1,000 in 22 seconds of 3,354 | no | The same |
| A proof, at 10,000 a second on each server | p99 5 | 5.3 / 22 / 271 | no | 5: two round trips, one of them for freshness |
| The new auditor, blind | 10 minutes, no late root | Restored in 5.3 minutes, and level in 9.2. No root was late. | yes | |

![Roots, cosignatures and proofs over the hour](images/hour.svg)

For 42 minutes roots took 42 / 60 / 84. Then the leader's hashing slowed by 5 to 10 ms while its followers' did not. The cause is not known.

| The leader's median stage | Takes | Floor, estimated |
|---|---|---|
| Received and logged | 5.8 | 5, for 1.2 MB through the tunnel |
| Tags derived, after the last byte | 1.1 | 0 |
| Rows netted and tree updated | 28.1. A follower took 24.2 | 20, the engine alone |
| A majority agrees | 0.0 | 0: followers hash at the same time |
| Seal committed and header signed | 3.1 | 3, a round trip and a sync |
| Until the first byte arrives, and the answer's way back | 5.6 | 5 |

What was tried is in the journal, for [roots](upload-overlap.md), [proofs](proof-speed.md),
[folding](folding.md) and [auditors](fan-out.md).

### Faults and surges

The same machines at `23498c2`, one after another in one run. No answer was wrong or stale, and none failed. "Typical" is the median of each second's median.

| During | Root: typical, worst | Worst cosigned | Proof: typical, worst |
|---|---|---|---|
| Nothing, under a slower leader | 71, 110 | 600 | 8, 89 |
| The leader's disk gives 50 operations and 20 MiB a second, for 35 s. It hands over. | 55, 123 | 473 | 9, 78 |
| A follower's disk does, for 25 s | 52, 66 | 439 | 11, 76 |
| A relay has 50 Mbit/s, for 25 s | 51, 65 | 1,925 | 8, 456 |
| The leader is paused for 3 s. The target is 1 s. | 60, 543 | 1,661 | 12, 264 |
| The leader is killed. The target is 1 s. | 55, 364 | 785 | 8, 192 |
| Ledger nodes and proof servers restart in turn. Each was back in 20 to 43 s. | 56, 161 | 568 | 11, 785 |
| 100,000 proofs a second for 12 s, from three generators | 48, 109 | 504 | 24, 364 from two. The third, with fewer connections, fell 4.7 s behind |
| 5,000 more a second for 15 s, each on a new TLS connection | 45, 59 | 498 | 50, 309 for those, and 11, 104 for the rest |

### A million changes a second

With the default `--max-rows`, 300 million entries kept up with 50,000 changes every 50 ms for 120 s, at `ec86999`. Roots took 62 / 138 / 210, and cosigned proofs
135 / 429 / 788. Three ledger nodes, a proof server and an auditor each had 8 cores and 32 GiB, with no relay and 1,000 proofs a second. The final root was not compared with the model's.

**With `--max-rows 500000`, that code ran on one machine only**: an idle Zen 3, where a lone ledger node and a proof server had 8 cores each, at 5,000 proofs a second.
Each was told of 32 GiB and took under 14 GiB beside its 14 GiB of segments, but nothing limited the page cache.

```sh
ENTRIES=300000000 LARGE_SECONDS=60 bench/cluster/bulk.sh target/release/rootbook
```

| Batches | Keeps up | Root, in three runs at `9a6bdbc` | Late roots | Stale proofs | Root p50 at `b500286`, in turn with those |
|---|---|---|---|---|---|
| 50,000 every 500 ms, for 10 s | yes | 36 / 43 / 43, 37 / 42 / 42, 36 / 60 / 60 | none | none | 74, 72, 70 |
| 50,000 every 50 ms, for 15 s | yes | 43 / 2,003 / 2,095, 45 / 66 / 70, 43 / 61 / 65 | 61, 88, 68 of 300 | 2,773, 0, 0 | 3 to 5 s, falling behind |
| 500,000 every 500 ms, for 60 s | yes | 334 / 763 / 1,056, 322 / 1,080 / 1,289, 306 / 915 / 921 | 10, 22, 10 of 120 | 50, 5,018, 1 | 3 to 10 s, falling behind |

No proof failed, but under large batches their p99 was 0.2 to 1.5 s. All six runs ended on one root, and one of them compared it with the model's.
`b500286` had no [outlines](outlines.md). On separate machines, such code reached 880,000 a second in large batches and 740,000 in small ones.

### Ten proof servers

Twenty million entries, during commits, at `89eaec4`. Each server had 4 cores, and two `--flat-out` generators of 512 connections on machines of their own.
One server and all ten took turns for 12 s. Servers used about two thirds of their cores, the tunnel included.

| | Proofs a second | | |
|---|---|---|---|
| One server, another each time | 44,000 | 38,000 | 48,000 |
| Ten | 463,000 | 481,000 | 442,000 |
| Times, where the target is 9 | 10.4 | 12.8 | 9.3 |

Servers differed by up to two times, which is why ten can give more than ten times one. Seven roots were late in the first 40 s,
just after an earlier ledger was deleted from the same disks.

### Fan-out

Two million entries and five relays, for 40 s each at `89eaec4`. The 100 auditors shared the 30 machines.

| Auditors | All ledger nodes send, a batch | The leader | Root | Cosigned | Every auditor, worst |
|---|---|---|---|---|---|
| 30 | 15.2 MB | 5.0 MB, with one relay following it | 48 / 78 / 78 | 297 / 854 / 854 | 1.5 s |
| 100 | 15.2 MB | 7.5 MB, with two | 48 / 84 / 84 | 599 / 912 / 912 | 11.6 s, and rising |

The leader sends 2.5 MB for replication and 2.5 for each relay, whatever the number of auditors. Five such relays are too few for 100.

### Key ranges

300 million entries at `89eaec4`, on machines whose memory and 8 GiB data volumes cannot hold them. Eight proof servers of 2 cores and 8 GiB held a quarter each. Two auditors, 100 ms away,
had four parts of 1 core and 4 GiB each. No root was late, and at 8,000 proofs a second none was stale or failed.

| During | Proof | Cosigned |
|---|---|---|
| 20,000 proofs a second, for 88 s | Saturated: p50 31, and p99 over 2 s | p50 438 |
| 8,000 a second | p50 7, and p99 about 30 | p50 440 |
| A ninth server is added, and serves after 54 s | worst 335 | worst 694 |
| Both earlier holders of its range are destroyed, and users still try them | p50 7 to 11. The p99 is the generator's time-out of 2 s | up to 3.6 s, as the generator tries them too |
| Another holder is destroyed, which users do not ask | 7 / 109 / 660 | 480 / 1,208 / 1,276 |

## The largest ledger

900 million entries, or 45 GB, is what the largest disk at hand held. These ran once each on 8 Zen 5 cores of a busy machine with 125 GiB.

| `bench/engine/run`, at `3ddd28a` | To root | Memory | Written a batch | Building the tree |
|---|---|---|---|---|
| `largest-100m` | 20.8 / 30.0 / 32.1 | 7 GB | 11 MB | 3 s |
| `largest-300m` | 24.0 / 34.4 / 40.1 | 15 GB | 28 MB | 11 s |
| `largest-900m` | 28.4 / 37.6 / 41.0 | 40 GB | 78 MB | 41 s |

A real ledger node and a proof server also held it on that machine, at `054798c`, with a coarse tree of 7 GB each. They started in 27 and 37 s. Over 45 s of the usual load,
roots took 51 / 208 / 208, and the final root matched the model's.

## Work during the upload

The leader passes a request on as it arrives, every ledger node tags its rows meanwhile, and the Rust client uploads while it
asks for its ticket. This is what the last two save, from `submit` to its answer, as p50 / p90. There were 20 million entries,
50,000 changes every 500 ms and 5,000 proofs a second, on four 8-core Zen 5 virtual machines on shared hosts. The variants took turns each
second, by [a patch](../experiments/README.md), with 36 to 69 batches of each in a run.

| Run | Neither | Tagging | Both |
|---|---|---|---|
| 1 | 41.3 / 45.6 | 38.5 / 45.0 | 35.3 / 40.0 |
| 2, with another leader | 41.6 / 50.7 | 39.8 / 45.2 | 39.0 / 46.3 |
| 3, with that leader again | 53.1 / 65.7 | 51.4 / 60.9 | 48.3 / 61.7 |

**The leader's link matters more.** Sending 1.2 MB to two others over bare TCP took 8, 12, 14 and 28 ms from these four machines, and a
root waits for that. Stopping a leader with SIGTERM hands the lead to another node.

## On one machine

One virtual machine that ran nothing else: 32 virtual cores of an AMD EPYC (Zen 3) with **no AVX-512**, 125 GiB and one
ext4 disk. Unless a row says otherwise: 20 million entries, 50,000 changes every 500 ms, 20,000 proofs a second, TLS on
every port, 3 ledger nodes, and one run. Nodes have cores of their own, and talk over loopback.

**No figure in this section is from separate machines, 300 million entries or an hour's run.** Runs last 4 to 55 s, so the
p99 of roots is the worst or second worst, and folding is not yet steady.

| What | Target | Reached | Met | Floor, estimated | Commit |
|---|---|---|---|---|---|
| Close to published root, 8 cores a ledger node: the first 55 s | p99 50 | 33 / 61 / 96 | no | 24: the [stages](commit-latency.md#each-stage-beside-its-floor) | `24c207e` |
| The next 30 s | p99 50 | 33 / 45 / 45 | yes | | `24c207e` |
| A proof during commits, on one server of 8 cores, three runs | p99 5 | p50 0.9, and p99 3.9, 4.6 and 3.8 | yes, but [one run in six](proof-speed.md#on-a-quiet-machine) had 7.3 | One round trip to the ledger | `6c53f6a` |
| Proofs a second on that server, three runs | 200,000 | 150,000, 164,000 and 171,000, at 46 to 52 µs each | no | A third of each is the kernel's | `6c53f6a` |
| More than it can answer, from 12,000 connections | delays no root | 115,000 to 131,000 a second. Root p50 55 to 59, from 52 to 54. Cosigned p50 240, from 100 | nearly | | `1efd710` |
| Each on a new TLS connection, three runs | | 21,500 to 23,300 a second at most. At 5,000, p50 2.8 to 7.5 and p99 46 to 122 | | Most of its 330 µs is the handshake | `6c53f6a` |
| Close to cosigned, two auditors [100 ms away](../crates/feed/src/lib.rs) at 500 Mbit/s, with Linux's usual TCP | p99 500 | 304 / 924 / 924 | no | 195: a root, a round trip and the bytes | `24c207e` |
| The same with `tcp_slow_start_after_idle = 0` on the relay | p99 500 | 236 / 244 / 244 | yes | | `24c207e` |

```sh
bench/cluster/pinned.sh target/release/rootbook --seconds 55                  # roots
bench/cluster/proofs.sh target/release/rootbook                               # proofs
LAYOUT=prover bench/cluster/pinned.sh target/release/rootbook --surge 5       # a surge
LAYOUT=even MAX_ROWS=500000 bench/cluster/pinned.sh target/release/rootbook --changes 500000 --proof-rate 1000
bench/cluster/far.sh target/release/rootbook --seconds 20                     # distant auditors
bench/cluster/join.sh target/release/rootbook 500                             # a new auditor, at 500 Mbit/s
bench/cluster/faults.sh target/release/rootbook                               # faults; add `ranges`
```

These need root, `jq`, `ip` and 32 cores.

### Against `baseline`

```sh
rootbook bench cluster --entries 5000000 --seconds 20 --follower-scratch /dev/shm
```

Here all 39 nodes, 30 of them auditors, share the cores, and users have plain HTTP. The tag `baseline` (`fc4f0c9`) and
`e6f2fd2` ran in turn, three times each. No root was late, and no proof stale or failed. Their generators make different books of the same size.

| | `baseline` | `e6f2fd2` |
|---|---|---|
| Close to published root, p50 | 63, 56, 56 | 49, 41, 41 |
| p99 | 166, 62, 66 | 70, 52, 54 |
| Close to a proof cosigned by 20 of 30, p50 | 339, 298, 301 | 282, 255, 256 |
| p99 | 518, 335, 334 | 325, 282, 278 |
| Close to every auditor, worst | 648, 386, 384 | 397, 318, 312 |
| A proof, p50 | 2.0, 1.8, 1.9 | 1.1, 1.0, 1.1 |
| p99 | 12.2, 10.5, 10.8 | 9.8, 8.0, 9.3 |
| Cores that a ledger node uses | 0.83, 0.64, 0.66 | 0.88, 0.79, 0.78 |
| A proof server, at 10,000 a second | 1.7, 1.5, 1.6 | 2.2, 2.1, 2.2 |
| A blind auditor | 0.37, 0.34, 0.34 | 0.32, 0.28, 0.28 |
| Memory of a ledger node, a proof server and a blind auditor, in GB | 1.3, 1.1, 0.7 | 1.6, 1.4, 0.9 |

Ledger nodes and proof servers use more CPU than `baseline`'s, because [freshness rounds](tails.md) run back to back.

### What freshness costs

```sh
rootbook bench cluster --entries 100000 --changes 1000 --auditors 1 --relays 1 --provers 50 --seconds 20
```

One run each at `cbe37a5`, on 32 Zen 5 cores. All proof servers share 10,000 [rounds](../clients/README.md#the-proof-api) a second, so
more of them make a proof wait longer, and cost the ledger no more.

| Proof servers | A proof | Cores that a ledger node uses | Root, p50 |
|---|---|---|---|
| 2, with no proofs asked for | | 0.08 | 5.7 |
| 2 | 0.8 / 2.3 / 3.9 | 0.55 | 5.4 |
| 50 | 4.4 / 19 / 62 | 0.47 | 5.7 |
