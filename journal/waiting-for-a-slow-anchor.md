# Waiting for a slow anchor, without losing a proof

## The problem

A fresh answer needs a look at the anchor that began after the request. With fixed waits, [a level server said `stale`](bugs/slow-anchor-makes-a-level-server-say-stale.md) as soon as the anchor was slow.
Longer fixed waits would hold up every proof when a quick anchor dies. And each request that waits keeps a place: at 20,000 a second, a server's 24,576 last for 1.2 s.

## What was chosen

Each ledger node keeps the times of its last eight reads that succeeded. Four times the slowest, up to 3 s, is its *allowance*. It adds that to its own waits, and puts it in each answer about seals. A proof server adds the highest that it has lately heard to its rounds, but only for as long as a round lacks its look.
A dead anchor gives no times, so after a quick one `stale` still comes in 500 ms.

| Limit | Why |
|---|---|
| A request waits 1.3 s at most behind a declared proxy | The balancers' settings of 0.4.0 give a server up after 2 s. |
| And 2.7 s otherwise | `prove` and the Rust library of every release give it up after 3 s. The first design allowed 8 s, which would have turned a stale proof into none. |
| A round ends at the same limit | So an anchor that is too slow for it fails two rounds, and requests are then told `stale` at once. |
| Nobody waits once half of the places are taken | That goes for requests, large requests and waits for roots. It holds only while a round takes over 250 ms and the allowance explains that, so a flood on a quick anchor is as fresh as before. |
| `status` waits 1.3 s | Or the server would seem to be down. |

To fit 2.7 s at 1.5 s a read, three more things had to change:

- A look read the next slot, and if that was taken, the one after it. Once a read takes 250 ms it sends both at once, and pays for both from the same budget.
- Renewals of the lease now overlap. One takes three to seven reads in turn, and the lease counts from its beginning. They still begin at least 2 s apart.
- The questions that keep connections warm now never ask for a look. Otherwise a server whose rounds all fail would hear no answer, and so no allowance.

Nothing here bears on safety. A look still counts only for requests that came before it, and a lease lasts 10 s from the first of its reads.

## Behind the balancers

These ran for 20 s behind the settings of 0.4.0, without TLS: two proof servers, three ledger nodes, and a MinIO behind a proxy that adds the delay. All shared three cores of a busy machine, with a development build. Each had 16,000 proofs at 800 a second, and none was wrong.

| Balancer | Each request to the bucket | Stale | Failed | p50 / p99, ms | Reads of the anchor a second |
|---|--:|--:|--:|--:|--:|
| HAProxy | 600 ms | 0 | 0 | 743 / 1,053 | 111 |
| nginx | 600 ms | 0 | 0 | 695 / 884 | 107 |
| HAProxy | 1,500 ms | All | 0 | 4 / 95 | 89 |
| HAProxy, with 300 places a server | 600 ms | 8,292 | 0 | 138 / 1,062 | 102 |

At 3,000 a second those cores lost proofs with or without a delay, so that shows nothing. **20,000 a second was not run.** The last row stands in for it, with places scaled down.

## What is left

- A proxy that is not declared, as one on loopback need not be, gets waits of up to 2.7 s. Set `behind_proxy`.
- Waiting requests keep their connections at the balancer too. nginx needs the `worker_connections` for that.
- Ledger nodes or proof servers of 0.4.0 keep the fixed waits.
- Auditors and commands that ask which batch is the newest still give each node 2 s.
