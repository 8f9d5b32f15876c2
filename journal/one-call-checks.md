# One call for a check, and a port that makes way

## The problem

A study of the reading side found two faults of plain use, on servers that were nearly idle.

- Browsers stay connected after their answer. At 400 page users a second the port was full after 13 s, and 98% were then refused.
- A check was a proof and then its header. Behind nginx's round robin with one stale server, 24 of 24 runs of `prove` failed.

## Who makes way

| Option | Verdict |
|---|---|
| A shorter idle limit | It only moves the ceiling, and closes more connections under a proxy's requests. |
| `Connection: close` on a check's answer | It served all of 3,000 users a second in the study. But a proxy would pay for a connection a check, and whoever only loads the page would still stay. |
| Evict one that has been idle for 1 s | It did as well there. But a burst larger than the port is refused for that second. |
| Evict the longest idle, however young | Chosen. One idle for 500 ms goes first, then a silent newcomer, then any idle one, and last a heavy user's busy one. |

That served 3,000 users through 1,000 places, 300 at a time. When all 3,000 came at once it served only 1,000, since nobody had been answered yet.
So for the first second of such a spell the port waits for a place, and then served 2,241 in one run of a development build on a busy machine. It does not for longer, or one heavy user could keep all others in the kernel's queue.

Idle must mean that the answer has left: when the handler returns, most of a large answer is still in our buffers. So a connection
is idle from the first flush after its body has ended. The list of idle connections is mended only on eviction, so that a kept
connection's requests take no lock that all cores share. What this costs a request was not measured.

Since an idle connection now keeps nobody out, the idle limit could go from 30 s to 1,000 s, far past nginx's 60.

## Stopping

hyper's graceful shutdown closes idle connections at once, which is just when a busy proxy may be sending into one. So the port
stops listening, and for 500 ms closes a connection only with an answer. A proxy that is nearly idle may still send into one as it closes after that,
and a connection that is made in the instant when the port closes is reset. (At first the kernel's whole queue was, which cost one 502 in four stops. It is now emptied first.) HTTP/1.1 has no way to rule these out, so the clients ask again after a 502.

## The check

| Option | Verdict |
|---|---|
| Ask for sticky sessions | A setting is no fix. |
| Begin again after a 404 or 410 | With two servers and a lone user, every attempt starts at the same server and fails alike. |
| One call, under the newest root that is already cosigned | It never waits, but its batch could be older than one that `/v1/proofs` has just called the newest. The page and `prove` want the last trade anyway. |
| One call, under the root that `/v1/proofs` would take | Chosen. It waits for the cosignatures, and takes a place among the waiters only if it must wait. |

A client that needs more cosignatures keeps its proof and asks `/v1/roots/N`, or it would chase roots that are always newer than slow auditors.
After a 410 there it knows that the servers are far apart, and asks for whole checks from then on.

## How long `check(link)` takes

These are three runs of `clients/typescript/bench/check.ts`, with Java's `rootbook.CheckTime` as its second program. The cluster is on loopback, with 500,000 entries and 30 auditors, in a release build without LTO. Each run makes 21 checks of each link, and all were verified.

**The machine was busy:** its 32 cores had a load average of 95 to 109, from compilers and tests. So these are likely to be slower than a quiet machine's, and the two languages cannot be compared closely.

| Client | Assets | First check, ms | Median, ms |
|---|---|---|---|
| TypeScript, Node 20 | 1 | 60, 58, 85 | 11, 14, 14 |
| | 1,000 | 862, 894, 749 | 750, 838, 719 |
| Java 17 | 1 | 1,198, 1,036, 1,121 | 88, 73, 81 |
| | 1,000 | 1,926, 1,667, 1,782 | 163, 162, 149 |

Each of Java's first checks is in a new JVM. Where the time goes was not profiled, and no browser was timed.
