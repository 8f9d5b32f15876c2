# Answering users through crowds, outages and questions about the past

## The problem

Proofs failed while servers were up and cores were idle. At full size, cutting off one of two servers failed 92,360 proofs, and a calm run failed 214. Scripts on one machine then showed each cause alone.
Nothing bounded what one kind of work could cost another, and several limits counted things that cost nothing.

## What each change gained

Each case ran once, on four cores of a busy machine. The new code was a debug build, and the old the release build of `76499c28`. No answer was wrong. Times are p50 / p99.

| Change | Case | Before | After |
|---|---|---|---|
| The line of cells, and the hang-up | 150 past portfolios in 15 s, of 4.8 million entries, whose users leave after 10 s | None served, and 29 CPU seconds spent after all had gone | All served, in 1.7 / 2.6 s, and no cell rebuilt afterwards |
| | A past check of one asset, before them and 15 s later | 43 ms, then 5.2 s | 91 ms, then 84 |
| The short wait for a silent ledger | `prove`, before and during the silence | 8 ms, then 509 † | 14 ms, then 36 |
| That, and the higher limits | 20,000 checks a second during it | 42% refused † | None refused, in 27 / 1,242 ms |
| Threads for reads | 4,000 proofs a second, at 1 ms a read | 1,590 answered a second † | All, in 5 / 12 ms |
| Leaving a silent server | 5,000 proofs a second for 25 s, with one of two servers paused for 20 | None failed, in 6 / 2,195 ms | None failed, in 4 / 226 ms, and 634 at worst |
| `cosigned=true` | 300 whole checks a second for 17 s, with the auditors paused for 12 | 2,841 of 5,100 failed | None failed, in 5 / 818 ms. 3,925 said `stale` |

† is from the earlier study, on eight cores. The last two rows are `bench/cluster/outages.sh`, each build with its own generator.

- **The lone past check took twice as long.** The debug build may be why, or the smaller twigs. No release build was timed.
- **20,000 checks a second with auditors 250 ms away** first failed for want of cores: 6.7% of users gave up, and the debug build took 570 / 5,368 ms even with no wait.
  A release build then refused none in two runs, at 213 / 523 and 208 / 552 ms, and one check of 240,000 lost its connection. `76499c28` refused 19.1%. The script could also pass falsely: a crowd that was forked during a `submit` kept its pipes open, and no batch closed.
- **The rate of one server was neither profiled nor raised.** [The last profile](proof-speed.md) has 133,000 a second on eight cores. A proof now also asks whether its slice is in memory, which was not timed.

## Portfolios of the past

150 users in 15 s each asked for 200 assets at one past batch of 64 cells. Each request went to the back of the queue after each cell, so all advanced together, evicted each other's cells and finished last.

| Option | Why, or why not |
|---|---|
| A larger cache | With 1 GiB all were served. But a batch at full size has 4,096 cells of 10 MB. |
| Serve requests one after another | Goodput holds, at one portfolio for each sweep of 3 CPU seconds. |
| Cache each cell's twig hashes, and read one twig for each tag | A hundredth of the hashing, but no fewer requests to the store, which the anchor may share. Not built. |
| **One line of cells, which requests join** | A crowd at one batch makes one sweep, whatever its size. Only the cells that a request adds count against the limit. |

Proofs of up to 16 cells have their own line, and portfolios never get every turn. A request for the past gives up its place among those for the latest roots.

A walk through a rebuilt cell hashed a twig of 512 to 1,023 leaves again, and every cell above it: 4,096 at full size. Twigs now have 64 to 127 leaves, and the levels above are kept.

My first version sent a cell's answers before it gave back the cell's room. A request's next cell could then be refused for want of the room that its last one held. A test with a limit of one found that.

### Requests to the store

Each cell read the index and its own share of every block, and its slice of every batch that no block has yet. A proof that needs over half of a batch's cells now reads those in pages of 256 KiB, and remembers them. In a test of 32 cells, a snapshot, two blocks and 22 batches take at most 25 requests.

**This does not help at full size.** There a portfolio needs 200 of 4,096 cells, which lie 640 KB apart even in a small block, so pages would be read for nothing. It still makes about two requests for each cell and layer, and takes about 9 CPU seconds. Both are by arithmetic.

At 4.8 million entries, three portfolios through the public port made 119 to 148 reads of a bucket each, counting the ledger node's own, where one used to make 5,600. Each read the whole snapshot of 200 MB, and took 2.9 to 4.1 s in a debug build on a busy machine.

**A second and tens of requests are out of reach at full size,** by this arithmetic:

| Option | Requests | Work | Cost |
|---|--:|---|---|
| Cells of depth 12, as now | 800 or more | 15 million entries hashed, and up to 3.8 GB read | |
| Cells of depth 16 | 1,000 or more | 900,000 entries, and up to 240 MB | 23 more bytes for each change, for seven years, where the budget leaves 20 |
| Deeper hashes for every 64th batch only | The same as now | The same as now: 32 batches change nearly every node of depth 19 | 5 more bytes |
| A served pin | None | 200 reads of the disk | A copy on each server |

A bucket gives one range for each request, and 200 tags lie in 200 places. So tens of requests means reading most of a snapshot. Only asking about fewer tags would help: the eight that an account holds cost a 25th.

## Knowing that a caller has left

A closed socket and a half-closed one both read as the end of the stream, and health checks half-close. So the port used to finish every request.

| Option | Why, or why not |
|---|---|
| Treat the end as leaving, at once or after a grace | A caller who half-closes loses any answer that takes longer. |
| Send `102 Processing` | HTTP/1.0 callers must not get one, and nginx speaks 1.0 by default. |
| **Send the answer's first bytes ahead** | Every answer begins `HTTP/1.`. A closed socket answers one byte with a reset, and the next write fails. A caller who is there gets the same bytes as before. |

It takes 150 ms on a short path. A caller who half-closes, and leaves over 5 s later, is not noticed.

## Waiting for auditors and the ledger

Waiters are the rate times the auditors' lag, so 4,096 places overflowed at 20,000 a second and 205 ms. A waiter costs only its connection, so the limits are now 24,576 of 32,768 connections. That is for the calm. No limit would hold a crowd through a pause of 20 s.

So `cosigned=true` goes back to the newest cosigned root. It skips its wait once the first batch that the auditors owe is older than the wait, by the headers' own times.

- **Such an answer is always `stale`,** even one batch back. Otherwise a fresh answer could be older than one that the same server gave before, which is promised never to happen.
- **The page asks that way at once,** with a wait of 800 ms, since it is the crowd. `prove` and the library keep their 5 s, and then fall back.
- **Past 100 roots the only fallback was a served pin,** since a crowd at a root that needs rebuilding would only be refused. That left a lone user with nothing too, [and has changed](bugs/auditors-outage-loses-the-newest-cosigned-balance.md).
- Cosignatures are not trimmed, and no parameter asks for that yet.

With the ledger silent, `catch_up=true` waited out a failing round each time. It now waits 20 ms. My first idea was to skip the wait whenever the server is out of touch. But that also covers a server that is only behind, which is worth waiting for. And with no wait at all, the first request after an outage would be stale for no reason.

## The disk

A proof of a slice whose records are not in memory goes to one of 64 threads, which start when first needed. Reading inline when `RWF_NOWAIT` finds the page cached would spare some that hop. It is not built, since the engine's layout is about to change.
A page that the kernel has dropped from a segment that fits in memory still faults on the event loop.

Sixteen roots stay in memory past the latest 100. That is 8 s, and up to 16% more of the window's memory. A restart brings back only 100, so that an upgraded server on an idle ledger is still ready.

## Silent servers

A client that has had no answer for 300 ms asks `/healthz`, and after 300 ms more asks the next server too. A plain hedge would have doubled every rebuild, and many checks, since auditors often take 300 ms.
The first call goes on, because the slow link may be the user's own.

I had thought that a round could wait for the silent server whenever the other gave no receipt. But the other often lacks only cosignatures, and the test hung on exactly that.

The Python library and the TypeScript verifier fetch no proofs, so they have nothing to change.

| Balancer | How it leaves a silent server | Cost |
|---|---|---|
| HAProxy | It reads the body, gives a request for the newest root 2 s, and tries the other. Three failed checks take the server out. | Other requests to it are cut, and the library asks again. |
| nginx | It has no health checks, and cannot choose by the body. Every request gets 2 s at each server, and then 600 s. | An answer that takes over 2 s is begun three times, and comes 4 s late. |

## Why proofs had a tail, and idle cores

The causes are from the records of earlier runs on separate machines, which were not repeated.

**On [a MinIO of four](runs/minio-of-four-on-machines.md), p99 was 0.6 to 1.6 s.** It has two causes.

1. A look at the anchor waits for the slot that is being written, so a proof takes as long as the root beside it. In 89 of 120 seconds, proofs' p99 was within 30% of that second's slowest root, and the median ratio was 0.98 and 1.07.
2. The generator has 2,000 connections, which is 100 ms of its load. When rounds took 375 ms it got 5,336 answers a second, and the rest queued in the generator. So roots of 0.8 s gave proofs of 2 s. A balancer with a small pool would do the same.

The cure for the first is [a quicker write](minios-locks.md). Not waiting is unsafe, since [the slot may hold a closing marker](one-look-for-a-round.md#options).

**Flat out, one server gave 55,000 a second with three cores idle.** That was a closed loop, at 60 / 300 ms a request, through tunnels on which the server resent 1,400 to 9,600 segments a second whenever it sent over 40 MB/s.
So I take the figure for the network's. Over loopback, with 20 million entries and TLS, 8 cores of a quiet EPYC gave 138,300 and 137,145 a second in two runs of `bench/cluster/proofs.sh`, with every core busy at 58 µs a proof.
At 20,000 a second, with the anchor in a folder, a proof took 3.5 / 7.5 and 3.4 / 6.3 ms. Nothing was changed for either.
Three later runs at 10 million entries gave 130,568, 125,963 and 136,219 a second, and 3.6 / 20.7, 3.6 / 9.5 and 3.5 / 8.5 ms.

**At the usual load the median is the round.** With etcd paused a stale proof took 2 ms, and a fresh one 20. Two trips of 2.2 ms, a read of 7 and half of the 7 between looks make 15, before any wait for a round to begin.

## Next, in order

[The start after a power cut](reading-before-replay.md), [the fallback to a served pin](served-pins.md#falling-back-and-backing-off) and [the other auditors' cores](auditors-on-many-cores.md) have since been built.

1. Run a lost site and one server flat out at full size on separate machines.
2. A proof's median there is 18 to 26 ms, against 15. Nearly all of it is the round of freshness.
