# Throughput on one machine

## The problem

The target is 3 million changes a second through a cluster on one machine for ten minutes, with proofs and an auditor
keeping up. **It is missed.** [The manual](runs/cluster.md#throughput) has what was sustained.

All runs are of `bench/cluster/throughput.sh`: three ledger nodes, a proof server, an auditor and the generator share the 32 virtual cores and
one disk of an otherwise idle AMD EPYC without AVX-512. There are 20 million entries and uniform keys, and 20,000 proofs a second are offered.
[Separate machines](#separate-machines) had two short runs.

## Short runs, past the limit

`RATE=3000000` for 12 s with `--skip-final-root`, 0.3.0 in turn with `2748023`. Millions of changes cosigned a second:

| Rows in a batch | 0.3.0 | `2748023` |
|---|---|---|
| 100,000 | 1.21, 1.28, 1.36 | 1.63, 1.61, 1.57 |
| 500,000 | 1.51, 1.58, 1.61 | 1.85, 1.96, 1.91 |

Larger batches gain a fifth by themselves, and so does the newer code. Proofs timed out in four of 0.3.0's six runs, and in
`2748023`'s three at 100,000 rows but none at 500,000. None was wrong.

## Long runs

At `66d2771`, with 500,000 rows, one run each. 0.3.0 had no long run.

| Millions offered a second | 1.2 | 1.4 | 1.6 |
|---|---|---|---|
| Kept up | Yes, for 600 s | Barely, for 600 s | No. Stopped at 347 s |
| Batches not yet cosigned, worst | 2 | 8, and not growing | 102, and rising |
| Root, worst | 479 ms | 1.4 s | 8.8 s |
| Roots later than the next close | 14 of 1,443 | 838 of 1,681 | All 1,098 |
| Cosigned, worst | 1.2 s | 3.0 s | 32 s |
| Proofs never answered | None of 12 million | 112,796, all in the first minute | 17% |
| Proofs called stale | None | 8 | 2.6 million of 5.6 |
| Wrong answers | None | None | None |
| Final root | The model's | The model's | Not checked |
| Cores busy, by the minute | 67 to 71% | 82 to 91% | 86 to 95% |
| Taken by the host | 1 to 11% | Under 1% | 0 to 8% |
| Waiting for the disk | 1% at most | 1% at most | Under 1% |
| Written to the disk, MiB a second | 420 to 488 | 495 to 570 | 485 to 673 |

Eleven of the 14 late roots at 1.2 came in the minute when the host took 11%. Nothing was read from the disk.
The run at 1.4 had a virtual machine of its own, and took 19.9 µs a change. In it 16,075 more requests waited until their root had left the window.
Its first minute was its worst, for no known cause. One refusal in the run said that a pin was being written.

**The cores are the limit.** At 1.6 the ledger still published 1.58 million a second, though seconds late. The proof server was stale
for much of the first four minutes. Then it was level, and the backlog was the auditor's, which gives way to the other nodes on a shared machine.

## Where the time goes

Microseconds of processor time for a change, at 500,000 rows:

| | 0.3.0, short | `2748023`, short | `66d2771`, ten minutes at 1.2 |
|---|---|---|---|
| Each ledger node | 2.9 to 3.5 | 2.9 to 3.35 | 3.6 to 3.9 |
| Proof server, with its proofs | 3.0 to 3.5 | 2.7 to 2.8 | 4.25 |
| Auditor | 2.5 to 2.6 | 1.9 to 2.1 | 2.2 |
| Generator, with its checks | 0.7 to 0.9 | 1.0 to 1.1 | 1.6 |
| All | | About 15 | 19.2 |
| So 32 cores allow, in millions a second | | 2.1 | 1.7 |

The target leaves 10.7 for all six. Five of them keep a tree, and [the hashes that any engine must compute](runs/engine.md#a-whole-batch)
take 0.8 to 0.9 for each on such cores. That figure is for 50,000 changes in 300 million entries, and these batches share more of their paths.
So hashing alone allows over 7 million a second, and does not rule the target out.

A profile of a ledger node, on a busy Zen 5 at 100,000 rows, was flat: hashing kernels 30%, fetching buckets 9%, the step 6%, the bookkeeping
of rehashing 4%, and no other function over 2.5%. No one fix would nearly halve the cost, and none was tried.

## Separate machines

Six Zen 5 virtual machines of 8 cores, about 3 ms apart, at `7193b1c`: three ledger nodes, a proof server, an open auditor and the generator.
20 million entries, whole batches of 500,000 changes and 20,000 proofs a second over plain HTTP, one run each, with `--skip-final-root`.

| Millions offered a second | 3, for 12 s | 1.56, for 180 s |
|---|---|---|
| Published; cosigned | 1.95; 1.70 | 1.56; 1.55 |
| Root | Up to 6.6 s | 296 / 376 / 470 ms. 82 of 563 came after the next close |
| Batches not yet cosigned, worst | 37, and rising | 4, and not growing |
| Proofs | 86% stale, and 26,278 never answered | 3.6 million, none stale or failed, in 6.7 / 452 / 639 ms |
| Wrong answers | None | None |
| Cores busy: the leader; the other ledger nodes | 84 to 87%; 90 to 94% | 67 to 75%; 71 to 82% |
| The proof server; the auditor; the generator | 83 to 93%; 59 to 63%; 36% | 71 to 85%; 40 to 48%; 32% |
| The leader sends; a ledger node writes, in MB a second | 91 to 106; 158 to 174 | 105; 173 to 196 |

**The ledger nodes' cores are the limit**, at about 1.95 million, and the proof server's are next. No disk was waited for. The guess beforehand was the leader's link,
which carries 67 bytes a change. But it carried as much in the slower run, when it also fed both followers, so it may be close behind. The second run is 80% of
the first's 1.95. Nothing between the two was tried, and three minutes are not ten, as the next section shows.

## A wrong guess

**That 12 seconds show what ten minutes can hold.** 1.6 million was chosen as safely under the short runs' 1.9, and it fell behind in the first minute.
A short run has 72 batches, so the window of 100 roots never fills and the archives never reach their bound. At a lower rate, each change
also bears more of the proofs' cost. And the long runs had other virtual machines of the same kind. These causes were not separated.
