# Tails

The machine and the short runs are those of [commit-latency.md](commit-latency.md).

## Hashing in proof latency

A proof needs a core on its server, and on a majority of ledger nodes for its [freshness](freshness.md) round. All of
them hash on every core for some 5% of the time, so the 99th percentile is simply what a proof takes during
hashing. A thread that wakes then may have to wait out the other's turn, about 3 ms, at each step.

Each figure is the p99 of one second, at 20,000 proofs a second on a server with only 4 cores. There are 15 for each row.

| Variant | Median | Range |
|---|---|---|
| `baseline` | 8.0 ms | 4.4 to 41.9 |
| Control: shorter hashing alone | 5.9 | 4.3 to 8.3 |
| Compute threads at niceness 5, with turns of 20 ms | 5.9 | 3.6 to 7.2 |
| Network and disk threads ask for turns of 0.2 ms | 5.0 | 2.7 to 6.5 |
| **That, with compute threads pinned** | 5.6 | 4.9 to 7.7 |

Short turns change who goes first and not who gets how much, so a flood of proofs cannot starve replay, as it
could if hashing ran in the idle class. The gain is small beside the spread, and pinning gives some of it back, since hashing
then really has every core. Roots matter more, so both stay. The target of 5 ms was met [later](#meeting-5-ms).

The first second of a run was the worst in all three runs of `baseline` (42, 13 and 14 ms). In the control it is
like any other (6.2, 5.9 and 5.7). I did not find which change did that.

## What a proof server spends

In a profile at 40,000 proofs a second, the kernel had 36% of the time, hashing about 14%, the allocator 7% and the
walk down the tree 7%. Nothing else had more than 3%. With no one cost to remove, nothing was changed, and the
200,000 a second that the target asks of one server has not been shown.

## A far auditor

`bench/cluster/far_bursts.py` sends 3.2 MB, a blind delta, every 500 ms over an emulated link of 100 ms and
500 Mbit/s with no random loss. The floor is 101 ms: half the round trip, and the bytes. These are the medians of
three runs of 100 bursts, on a busy machine.

| The sender | Milliseconds |
|---|---|
| CUBIC, as most systems come | 196, 202, 190 |
| CUBIC, and a byte every 100 ms so that it is never idle | 152, 152, 140 |
| CUBIC, `net.ipv4.tcp_slow_start_after_idle = 0` | 116, 123, 135 |
| BBR | 119, 111, 110 |

Restarting slowly costs one round trip, not the several that I feared, because a pause this short only halves the
window. A process without privileges may usually not choose BBR, and chatter wins back only half. So the code is
unchanged, and [the package](../docs/operator.md#install) makes the setting. The whole path to a cosignature over such a
link, which `FAR="100 500" bench/cluster/pinned.sh` runs, has not been timed on a quiet machine.

## Not solved

The seal's sync still queues behind other processes' writes to the same disk. With only six nodes on the disk its
median was 1 to 3 ms. Give a ledger node a disk of its own.

## Meeting 5 ms

On a server of 8 cores, with TLS and 20 million entries; one run of 10 s each.

| Variant | p50 | p99 |
|---|---|---|
| 1,000 rounds a second, batches of 100 rows, 4 hashing threads | 1.7 | 3.8 |
| The same with 50,000 rows | 1.8 | 5.2 |
| That with 8 hashing threads | 1.5 | 5.9 |
| Rounds back to back, 8 hashing threads | 1.0 | 5.2 |
| **Rounds back to back, 6 hashing threads** | 1.0 | 4.0 |
| The same with 4 | 1.0 | 3.9 |

The first row showed that most of the budget was gone before any hashing. Rounds were paced by a timer that ticks in
milliseconds. Now only the cluster's limit paces them, and a wait under a tick is owed, not slept. Six threads, not four,
because a million changes a second need them. I feared for the roots: their median was 33.0 ms with fast rounds, 34.6 with
slow ones and 32.3 with no proofs, while a ledger node used 0.74, 0.59 and 0.49 cores.

**200,000 a second is missed,** at 145,000. I expected a runtime for each core to be the cure. But a saturated server with one
thread spent 57 µs a proof and one with three 63 (on a busy Zen 5), so it was not built. The kernel has 30%, the
allocator 7%, hashing about 11% and the walk 6%. A new TLS connection costs about 390 µs in all; session tickets were turned
off, with no gain measured. A loop for each core [paid later](proof-speed.md), together with answering requests in groups.

## The whole path to a far cosignature

It has one round trip: the delta down an open stream, and the cosignature up an open connection. That connection came from a
pool shared with reports and probes, where a miss costs two more, so it now has its own. `bench/cluster/far.sh` delays real
packets, so slow start shows. With CUBIC, the median was 304 ms and the worst of 40 was 924. Without slow start after idle, 236
and 244. On a busy machine with a million entries, the medians were 315, 273, and 267 with BBR. The 924 is not explained.

## A stall after every fold

On separate machines with 300 million entries, most seconds had a proof p99 of 8 to 10 ms, and every fifth one 40 to 60. A slice
is folded every 4.7 s, so I expected a lock, or page faults on the new map. It was neither.

- Another process, sleeping 2 ms at a time on each core, was never 12 ms late. So the cores did not stall.
- A bare TCP connection from that process took 41 to 75 ms, once for each fold, about 2 s after the segment was written. So the
  machine's network stalled, for everybody.
- The guests report free pages to their hypervisor, 2,000 ms after they are freed. Closing a replaced segment frees 234 MB of page
  cache at once. That the hypervisor stalls while it takes them back is my inference: I did not turn the reporting off.

I tried evicting the old file 2 MiB at a time, at the pace of the next draft, so that the pages would be used again and never
reported. These are the connections over 15 ms in 25 s, with four folds of 250 MB, on three machines that each ran both:

| Machine | Closing at once | Gradually |
|---|---|---|
| 1 | 42, 58, 44, 28, 29, 33 | 33, 25, 18, 86, 32, 43 |
| 2 | 55, 62, 59, 47, 59 | 29, 21, 55, 31, 28, 33 |
| 3 | 81, 67, 66, 80, 24, 32, 39, 34 | 49, 25, 24, 15 |

The stalls are shorter, but nearly as many, and the worst of all was with the change. It also holds another slice of disk. So it is
in `experiments/`. Writing the next segment over the last one's file frees nothing at all, and
[that ended the stalls](folding.md).

## The hour with thirty auditors

| | With 4 auditors, `8c229d1` | With 30, `054798c` |
|---|---|---|
| Root, p50 and p99 | 49, 70 | 44, 75 |
| Cosigned | 476, 1,414 | 393, 470 |
| A proof | 4.5, 30 | 5.3, 22 |

The machines differed, and the second time I chose the ledger's, so these are no comparison of code. A rehearsal on machines that I had not chosen had a median root of 56.

**The generator was part of the root.** While one machine both uploaded batches and asked for proofs, an upload took 13 to 16 ms. Without the proofs it once took 9, and with a slow leader still 13.
An exchange's submitter is not its users' machine, so the hour had one of each.

**The spike after each fold is gone, and the tail is still 13 ms in an ordinary second.** Every ledger node sends 2.5 MB to its relays at the same moment, through the tunnel that
freshness rounds use. That they queue behind it is my guess.

**I do not know why the leader slowed in minute 42.** It was the minute in which the new auditor drew level, and in which four other machines were given back, whose
place other tenants may have taken. It was mostly the leader's hashing that changed. Given fresh data as a follower afterwards, that machine took 28 ms where it had taken 35, and 22 in the first minute.
A leader must finish its own tree to sign, so unlike a follower's its slowness always shows. Letting any node that agrees sign would hide it.
