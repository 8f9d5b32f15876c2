# A lost site at full size

## The questions

One machine cannot answer them, since the nodes hold about 300 GB between them, and a site's links must fail together.

1. At 300 million entries and 20,000 proofs a second, do under 0.01% fail and 99% take under a second while a site is lost, slow and back again?
2. How long does a root take over three sites at that size?
3. With the first fixes to memory, which role gives way first at a million changes a second?

## What was run

There were 29 to 31 virtual AMD EPYC machines, driven by [`bench/machines`](../../bench/machines/README.md), for 75 minutes and 155 core-hours. That was longer than the tests needed, since the machines waited for builds.
Five ledger nodes and two proof servers had 8 cores and 32 GiB, three relays 2 cores, and six auditors 4 cores and 16 GiB, 100 ms away. The anchor was an etcd of three, and the store a MinIO of eight. Times are ms, as p50/p99. Each case ran once, and no answer was wrong.

**The hosts were busy.** A bare round trip within a site took 4 to 7 at the median, where earlier runs had about 2. **The first runs also used the wrong build,** an incremental one with no link-time optimisation. An auditor's start hashed for 49 and 52 s with it, and for 43 and 35 with a release. So their times say little, and their counts of failures more.

## A lost site, at `f48cf11d`

Sites were 12, 20 and 30 ms apart. The first had the exchange's nearest ledger nodes, a proof server, a relay and etcd's leader. Another machine asked for 20,000 proofs a second.

| For 25 s | Proofs that failed | Worst second's p99 of a proof | Worst root |
|---|--:|--:|--:|
| The first site is cut off in silence | 0 | 1,263 | 449 |
| It comes back | 0 | 779 | 855 |
| It is slow: 150 to 200 ms more, and 2% lost | 0 | 1,928 | 224 |

None of 3.8 million proofs failed, which meets the target. But their p99 over the whole run was 1,524, against a target of one second. A calm root took about 65, against 30, with the wrong build.

- **My first attempt failed 526,275 proofs, and that was the generator.** By default it has connections for 50 ms of proofs, and a proof took 60.
- **A cosigned proof seemed to take 3.6 s while the site was lost.** That was the generator too, which waited on the silent proof server for every other batch. It is mended.
- **With etcd's leader in the slow site, roots fell 7 s behind.** Each batch waited for two slots in turn, which took 650 ms of a period of 500.
- One proof server's power cut took 44 s, of which catching up was 39. A portfolio of 200 assets at a past batch took 13 to 29 s, and one asset 0.7.

## Changing keys under load

With the sites joined, `certificates renew` gave all ten servers new keys in 4.0 s, and `signing-key change` took 0.8 s. No file was copied, no root was late, and none of 180,000 proofs failed. The worst root took 169.

## A million changes a second, at `8db6eab3` with keeper nodes

This was a release build, with the package's TCP settings, two keepers, and 20,000 proofs a second. **Nothing ran out of memory or disk,** which had ended [the last attempt](../where-the-time-goes-57a9a0c1.md). But no role kept up, and the run was stopped after 170 s.

| Role | Changes a second | Cores | What stood in the way |
|---|--:|--:|---|
| Ledger nodes | 850,000 to 970,000 | 4 to 5 of 8 | The lead moved four times in a minute, for gains of 7 to 13 ms that were the load's own noise |
| Proof servers | 650,000 to 800,000 | 6.3 | Proofs at old roots took 240 µs each. Returning freed memory every 2 s split the heap's huge pages, of which 2.2 GB of 13 were left |
| Auditors | 300,000 to 900,000 | 1 to 3 of 4 | They took a relay with a full link for a lagging one, changed source in mid-batch, and received up to twice what they replayed |

At 600,000 a second for ten minutes, auditors stayed level, at 4.1 to 4.7 µs a change for a blind one, and a ledger node took 5.2 to 5.9. Proof servers were up to 105 batches behind for seven minutes, and then level. They took 7 to 15 µs a change with their proofs, and 518,526 of 12 million proofs failed.
352 of 1,200 roots were late. The leader was killed once, and that node was level in 65 s. Heaps stayed under 14 GiB. Packing ended 407 s behind, with each keeper reading 45 to 95 MB/s on half a core.
