# Key ranges, joint proofs, and every interface

A replica could already hold a run of slices, and a cosignature already named one. But a proof server with a
range refused most users, and nothing made such nodes. The machine for every figure here had 32 cores and a load
average of 180 to 500, so CPU time, memory and bytes are the figures to believe.

## Who routes

| Option | Verdict |
|---|---|
| Clients learn the ranges | Every verifier in every language needs the map, and a user's assets are scattered over all ranges, so each client would also have to agree on a root and join proofs. |
| Redirect | Works for one tag only, and shows users the layout. |
| Forward the whole request | Cannot span ranges, and two servers with different rosters can bounce it. |
| **The server asked gathers shares** | Chosen. These were weighed, and only this was built. |

It is cheap because a ranged server still follows every header with its slice table. So it knows every root and
the top of every tree, and needs to believe nothing that a holder says. Shares have a route of their own that
never forwards, so there is no hop count to get wrong.

A share is an ordinary proof answer, plus each entry's asset, without which a balance cannot be checked. To join
shares we needed the inverse of joining, `Proof::split`. It is the verifier with a notebook, so there is no second
parser. Proofs are canonical, so a routed proof is byte for byte the unrouted one.

**Route by the walk, not by the path.** In a nearly empty tree, an absent path can end on a leaf lifted out of
another slice, and only that slice's holder has it. Which slice that is depends on the batch, so tags are sorted
again whenever the batch changes.

## One root, and `stale`

Servers finish a batch at different moments. Always using the asked server's newest batch would put that skew into
proof latency twice a second. Always using an older one would spend the two batches that `stale` allows, in the good
times. So the asked server names its newest, and the earliest that would still be fresh. A holder that has only
the latter says so at once, and the request is made again there.

Holders hold no freshness round. The asked server's round bounds what was published when the request arrived, and
`stale` compares that bound with the batch of the final answer, which the code already did for repairs. So a holder,
even a halted or lying one, can make an answer older, and then it is marked.

The price is that one server's answers can go back by a batch or two. Behind a load balancer they already could.

Two faults were caught by reading, before any test:

- A stuck holder was forgiven as soon as it served the *earlier* batch, so every next request would have waited its
  full second again. It is now forgiven only when it has moved.
- `?cosigners=K` counted cosignatures. With four parts to an auditor, a server would have answered at a quarter of
  the auditors. It now counts as the trust file does, and so do the client, the load generator and the guard on
  `auditor revoke`, which counted keys.

## Failing over

A machine that loses power closes no connection, so waiting for an error is not enough. After 50 ms the next holder
is asked too. A dropped HTTP/1.1 call closes its connection, so cancelling the loser would turn a slow moment into
TLS handshakes just when the processor is short. Losers run to their end instead, within 64 calls for each holder.

## What it costs and saves

`bench cluster --entries 4000000 --seconds 10 --changes 10000 --proof-rate 2000 --relays 1 --auditors 2 --provers 4
--compute-threads 2`, with files in memory, whole and then with `--prover-ranges 4 --auditor-ranges 4`. Every run ended at
the same root with 20,000 proofs checked, and none wrong, failed or stale.

| For each process | Whole, 3 runs | A quarter, 4 runs |
|---|---|---|
| Proof server, resident MiB | 672, 682, 674 | 298, 247, 252, 256 |
| Open auditor, resident MiB | 510, 514, 524 | 202, 204, 208, 210 |
| Open auditor, cores | 0.09, 0.09, 0.10 | 0.04, 0.04, 0.04, 0.04 |
| Proof server, cores | 0.29, 0.28, 0.42 | 0.29, 0.43, 0.41, 0.42 |
| Proof p50, ms | 7.5, 7.3, 1.3 | 13.7, 2.2, 2.6, 2.3 |
| Proof p99, ms | 74, 212, 28 | **1,947**, 18, 21, 19 |
| Load average | 302, 323, 195 | 335, 284, 240, 183 |

A quarter of the slices takes about 40% of the memory and of an auditor's CPU at this size; the rest is what any
node costs. At this rate, routing uses up what a proof server saves in hashing. In the calmer runs it adds about a
millisecond at the median. We did not find the cause of the 1,947 ms. That cluster had one holder for each range,
so a single starved process would delay a quarter of every server's requests, but that is a guess. A first pair of
runs at 4,000 proofs a second and lowered priority was starved outright: 14,221 proofs failed whole and 9,231 split.

## On machines that are too small

[The run](earlier-runs.md#key-ranges) had 300 million entries, eight proof servers of 2 cores, and two auditors in four parts of 1 core each.

**Auditing in parts was better than I expected.** A part with 4 GiB used under half of its one core, and had replayed a batch 225 to 305 ms after the
header's time. Whole auditors with four times the machine took 300 to 440.

**Routing was worse.** At 20,000 proofs a second those eight servers were saturated: the median was 31 ms, and most seconds had a p99 over 2 s. Three requests in
four cross the network twice, each as a call of its own, and two thirds of a server's time went to the kernel and the tunnel. So the run went on at 8,000. Asking a holder once for all
the requests that are waiting, as freshness rounds do, is the thing to build next.

**Losing a machine took two runs to measure.** In the first, users went on asking the two destroyed servers, with no load balancer to hide them. The generator gives such a
try 2 s, so the p99 was 2 s for the rest of the run, although every request was answered in the end. Two live servers also timed out at least once, and I did not find why. In the second, users asked
only live servers, a third holder was destroyed behind them, and no try failed.

## Tests

The simulator's `--ranges` mode passed its first 500 runs (seeds 0 to 199, then 0 to 299 after a merge), with empty
and one-entry books among them. It found no bug. No bug was planted to show that it would.

## A receipt for many assets

Receipts are frozen, with one path each. Splitting one proof into ordinary receipts needs no new format, and any
verifier reads them, so `--separate` does that. But at 500,000 entries and 30 auditors, 100 receipts were 1,147,908
bytes and a joint one 114,101, nearly all of the difference being repeated headers and cosignatures. So there is a joint receipt
too, and the ordinary one is checked as its one-entry case. Sharing nodes saves only 22% for 10
tags, 39% for 100 and 53% for 1,000, since random paths part near the top.

## Every interface

[The table](runs/interface-times.md) showed two costs that had nothing to do with the job.

| | Before | After |
|---|---|---|
| `status`, CPU ms | 62 | 14 |
| `submit` of 1 row, CPU ms | 42 | 10 |
| `submit` of 50,000 rows, CPU ms | 83 | 24 |
| `init` of one entry on a disk, wall s | 1.66, 1.24, 1.16 | 0.41, 0.48, 0.56 |

The first three are aws-lc's jitter entropy, now off. The ledger secret and the signing key always came straight from
the operating system, so distrusting it for TLS alone protected little. The two builds also differ by a quarter of an
hour of other changes, and 100,000 rows gained less than it should have (107 to 94), which we put down to noise.

`init` synced a dozen times for each of 39 nodes, one after another, and one of its tests ran for over two minutes
on a swamped disk. It now writes the folders at once.

The benchmark's first run failed with "the proof leads to another root". It had taken the newest root from a proof
server that may still have been behind its last submit. It now uses the root that the ledger gave, and waits for it.
