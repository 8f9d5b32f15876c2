# Comparing with peers

## The problem

Three targets are ratios to the fastest peer at 30M entries. The first sitting could not settle two of them, because NOMT, the
likeliest to be fastest, never finished. Today's figures are in [engine performance](runs/engine.md#peers).

## The first sitting

Zen 3, commit `8236390`, one run each. Its Firewood and `jmt` rows are still the ones in the manual.

| System | Untimed + timed | To root, p50 | Durable, p50 | p99 | CPU | Written | Proofs/s |
|---|---|---|---|---|---|---|---|
| Rootbook | 700 + 600 | 25 ms | 25 ms | 33 ms | 196 ms | 5 MB | 179,000 |
| QMDB | 700 + 200 | 102 ms | 130 ms | 162 ms | 222 ms | 12 MB | 8,900 |
| NOMT | 10 + 25 | did not finish in the 260 s allowed | | | | | |

That gave 51 times Firewood 0.3.1 to root, 5.1 times QMDB to durable, and 4.2 times Firewood in proofs. The first and last
flattered us: the strongest rival was missing, and the version of Firewood was old.

## Loading NOMT

The fault was the harness's. It loaded NOMT a million keys at a time in random order, so every step rewrote most of the tree's
pages. Commit `8715230` sorts the entries by path first, as was already done for the other trees, so a step touches one range.

| Order | Machine | Loading 30M entries |
|---|---|---|
| Random | Zen 3 | not finished in 260 s |
| By path | Zen 5, loaded | 166 s |
| By path | Zen 5, beside a test suite | 85 s |
| By path | Zen 3, idle | 72, 79 and 71 s |

Loading is in no ratio. Rootbook's 3 s is a bulk path that writes segments directly, while the peers load through ordinary commits.

## What the full runs showed

- With NOMT present, 51 times to root fell to between 7.1 and 11.1, which misses the target of 15. In proofs, 4.2 fell to between
  2.4 and 3.3, which still meets it.
- A survey on Zen 5, before the engine existed, had NOMT at 161 ms to root, 1,260 ms to durable, 424 MB a batch and 70,000 proofs a
  second. The harness agrees with all four, which is some evidence that it drives NOMT no worse than the survey did.
- The targets came from that survey and a throwaway engine that took 13 ms, with no log and with keys already hashed and sorted.
  Even that was only 12 times NOMT. Meeting both missed targets on the Zen 5 run would have taken 11.3 ms, and we took 15.4.
- The ratios depend on the processor. Rootbook was faster on the busy Zen 5 than on the idle Zen 3, and NOMT was not.
  Only Zen 5 has AVX-512, but these runs do not separate that from the machines' other differences.
- One run is not enough. On the idle machine, QMDB's median to durable ranged from 114 to 138 ms, NOMT's from 986 to 1,298 ms, and
  our proofs from 177,000 to 219,000 a second. So ratios are taken within a run, and every run is given.

## Not tried

Firewood 0.8, QMDB's staged interface, and NOMT with more I/O workers. Each might narrow a ratio.

## With the in-place engine

QMDB's staged interface was the thing not tried, and it did narrow the ratio: 73 ms to root against 103 through the plain one, on one machine. Our own gain, from 19-24 ms to 14-15,
about paid for that, so the lead over QMDB is where it was. The form that we had left out, `any`, takes 30 ms. It cannot do this job, since a user could be shown last week's
balance with a sound proof, but the target says "of any kind", so it is in the table.

The prototype's 7 ms would have given 10 times against `current`. We are at twice that, and [the engine's journal](in-place-engine.md) says where it goes.

## Again, on a quiet machine without AVX-512

One run each at 30 million entries, on 8 cores, with compaction's longer cycle. Rootbook and QMDB had 150 untimed batches and 100 timed, and NOMT 5 and 15. That is fewer than before, which may flatter any of them.

| System | To root, p50 | Durable, p50 | CPU | Written | Proofs a second | Times later than Rootbook |
|---|---|---|---|---|---|---|
| Rootbook | 13.3 ms | 13.5 ms | 106 ms | 4 MB | 465,000 | |
| QMDB | 44.6 | 60.9 | 137 | 12 | 104,000 | 3.4; 4.5 |
| `qmdb-any` | 20.6 | 36.3 | 93 | 12 | | 1.6; 2.7 |
| NOMT | 161 | 1,243 | 2,244 | 424 | 59,000 | 12; 92 |

QMDB was much quicker here than before, and Rootbook little. Ten times would be 4.5 ms, which is about what the hashes alone take.

## Against QMDB 2026.12.0

This release keeps its tree's nodes out of its files, and writes half as much. These are three runs on 8 cores of a quiet Zen 3, which has no AVX-512:

```sh
WITHOUT_JMT=1 taskset -c 0-7 bench/peers/run --entries 30000000 --warm-up 150 --batches 100 --systems rootbook,qmdb,qmdb-any
```

| System | To root, p50 in ms | Durable, p50 | CPU a batch, ms | Written | Memory | Proofs a second |
|---|---|---|---|---|---|---|
| Rootbook | 15.1, 14.7, 14.8 | 15.5, 14.8, 15.0 | 122, 115, 117 | 4.2 MB | 4.6 GB | 410,000 to 416,000 |
| QMDB | 46.6, 59.1, 41.7 | 64.3, 83.7, 56.7 | 148, 180, 138 | 5.7 MB | 12.8 GB | 39,000 to 52,000 |
| `qmdb-any` | 19.7, 18.9, 16.5 | 41.4, 37.5, 30.2 | 92, 85, 75 | 5.7 MB | 12.7 GB | |

| Within each run | Times sooner to a root | Times sooner durable | Our CPU over theirs |
|---|---|---|---|
| QMDB | 3.1, 4.0, 2.8 | 4.2, 5.6, 3.8 | 0.82, 0.64, 0.85 |
| `qmdb-any` | 1.3, 1.3, 1.1 | 2.7, 2.5, 2.0 | 1.3, 1.4, 1.6 |

**The aim was three times sooner than its quickest form, with half its CPU, and that is missed.** It would take 5.5 to 6.6 ms and 38 to 46 ms of CPU, which is under 0.9 µs a change.
The commitment stands in the way. QMDB appends, so a batch's changes are neighbours in its tree and share nearly all their nodes. Ours lie at random, and at this size each has about ten nodes of its own,
beside its path, value and leaf. That is what makes our root depend on the balances alone, and lets it prove absence. Those hashes alone take about 4.5 ms on 8 cores, as above, which is 36 ms of CPU.
QMDB's memory is mostly the page cache that the harness gives it.
