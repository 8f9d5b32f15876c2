# One slow machine, and the way to a cosigned proof

At `76499c28` a cosigned proof took 387/646 ms at full size. One relay kept following a slow ledger node, and delayed six auditors and a proof server.
The aim was 200/280, and a p99 that rises by under a quarter while any one machine is slow. Times are ms from the close, as p50/p99 unless they say otherwise.

## Where the time was

[Leaves](leaves.md) had already taken the auditors' disks off the path. At `3f7db251`, over 1,010 batches at full size, a cosigned proof took 221/355:

| Step | ms, p50 | Floor | Why |
|---|--:|--:|---|
| The root | 16 | 5 | |
| The delta reaches a relay | 28 | 7 | 1.7 MB. It runs beside the next step. Through a second relay it took 38 |
| Its last byte reaches half of the auditors | 133 after the close | 63 | 50 of distance, and **64 for 2.15 MB at the pace of 32 MiB a second** |
| Replay, after that byte | 4 | | The rest is done while the bytes come |
| The auditor's sync | 1.3 | 0.2 | |
| The cosignature's way back | 51 | 50 | One flight, on a connection of its own |
| From the median cosignature to the 20th | 6 | | |
| The user asks for a proof | 25 | 3 | One proof took 20 under this load |

So the bytes are the time. Leaves cost that: they cannot expand a short slice, so a blind change is 64 bytes again, and not 40. Five relays' links carry 63 MB a batch, which is about 80 ms.
There is no HTTP/2, so no window but TCP's. TLS adds no flight to an open stream.

## The rig

`bench/cluster/slow_machines.sh` is a model at a quarter of full size: 3 ledger nodes, 2 proof servers, 3 relays and 18 auditors, of which 12 must cosign. Its anchor is a folder, and its machines have no distance but the auditors'.
A slow machine is stopped for 4 ms in each 6. A slow disk takes 40 ms more for a sync, and writes 20 MB a second.

These are release builds of `1d57f6de` and of this work, in turn, on a quiet AMD EPYC of 32 cores. **Each cell is one run of 30 batches, so it gives the median and the worst, and no p99.**

| | Root, before | After | Cosigned, before | After |
|---|---|---|---|---|
| Calm, just after the start; two runs | 7.0/11; 6.8/8.5 | 6.7/11; 7.5/12 | 237/341; 235/336 | 180/264; 181/268 |
| The leader's cores | 18.6/32 | 7.7/13 | 197/258 | 179/217 |
| The same, in its first 6 s | 19.8/25 | 15.4/22 | 196/202 | 187/193 |
| The leader's disk | 7.7/9.2 | 7.0/12 | 187/256 | 179/220 |
| The cores of the ledger node that feeds a relay | 6.1/12 | 6.6/12 | 191/279 | 180/219 |
| A relay's cores | 7.3/9.0 | 7.1/13 | 189/257 | 187/237 |

The calm rows came first, while connections were young, which cost the old build most. Its settled median is about 187. So later rows show only that a fault costs little, and not exactly how much.
The worst batches fell at like places in both builds. I take them for batches of new balances, which have half as many bytes again, but did not trace them.

| Calm, just after the start | Before | After, without turns | After |
|---|---|---|---|
| CUBIC, with no slow start after idle, as packaged | 237/341 | 193/293 | 180/264 |
| CUBIC, as Linux comes | 251/348 | 193/294 | |
| BBR | 210/274 | | 203/262 |

## The decisions

**Two turns on a relay's link** gain 12 ms at the median, and about 30 at worst. The two thirds of its auditors that cosigned soonest get the batch at one and a half times the pace, and the rest then at twice it.
I had hoped for 22. Three times the pace would have the last third end no later than before, but an auditor's own link may not carry that. BBR paces the bytes itself, and may leave less to gain.

**Warm connections.** Only streams of short slices had frequent heartbeats, so leaves had lost them unnoticed. With them, slow start after idle costs nothing: 193 either way, where it had cost 14.
My first change gave them to every stream. But the TypeScript auditor counts heartbeats as seconds, so a follower asks with `extra=warm`. The gain from 237 to 193 is this and the next change together, and I did not part them.

**Whichever source has it first.** A follower hears the heads of three sources, at 13 bytes a batch each.

| Option | Verdict |
|---|---|
| Read two sources at once | Twice the bytes, on the links that are the limit |
| Share the slices among all sources | The slow one is then in everybody's tail |
| Ask for each batch where it is first heard of | A round trip more for every batch, and all would pick the same node |
| **Keep a stream, and drop it for a rival that has the batch if it has not begun within 3 ms and three round trips** | For relays and proof servers. No byte comes twice, but for one batch on going home, once in 10 s at most |
| **Leave a source that was late for three batches** | For all. A far auditor can do no more, since a new connection takes longer than a late batch |

In simulated time, a ledger node that is 100 ms late now delays no batch by over 6 ms, for under 2% more bytes. The old hedge waited 100 ms at the least, and soon took that for usual.
Only relays of one level are compared, or the first level would draw every auditor. The leader is no rival, since its link carries the roots. Heads are not signed, so a source that wins and then sends nothing is shunned.

**Five ledger nodes feed eight relays,** two each, as three feed four. At full size the fifth relay read the first, and was the last in over 200 of 1,010 batches. This was not timed.

**A cosignature goes to three relays:** the one that feeds the auditor, and the first others in the roster that take it. For 100 auditors and 17 relays that is 300 posts a batch, and 300 copies to each proof server, for 1,700.

| Option | Why not |
|---|---|
| Straight to the proof servers | It saves a local hop, about 1 ms, and opens their members' port to outsiders |
| Each auditor's own three relays | No relay would hear enough to say when a batch is cosigned, which `trace` and the monitor need |
| Relays copy from each other | As many checks of signatures as before |

A later relay that is asked for a batch's cosignatures asks the first two, so its answer is as before. A proof server that has lost three relays [has the rest ask for all](bugs/proof-server-cut-from-three-relays-gives-no-receipt.md). Reports still go to every relay, since the rollback check reads them. So do the cosignatures of older auditors, and of the Python and TypeScript ones.

**The lead** already left a node with twice the work, but only if that cost 5 ms, for 10 s on end, by a median of 16 batches. In the rig it stayed for all 21 s. Now it is 2 ms, for 2 s, of 8 batches, and the move waits for a root.
**That was taken out again, but for the wait for a root,** and is `experiments/leaving-slow-cores-sooner.patch`. With it, the OpenAPI suite's leader changed in mid-test in two runs of two on a saturated machine, a few seconds after its eighth command.
I take that for the scheduler's noise passing for 2 ms of work, though no log shows it, and it did not recur in one run with logs. The rig's rows for the leader's cores are with the patch.
It does not flap, because a node goes on reporting for ten minutes what it cost when it gave way. The first eight or so roots of a slow spell are still slow. A leader's slow disk delayed no root, so that policy is unchanged.

The five hand-overs on [a MinIO of four](runs/minio-of-four-on-machines.md) probably came from `advance` in the anchor's keeper. It offers the lead after one write that outlasts 500 ms, even if the store was slow for all.
That run had such roots, and refused writes beside them. This is from reading the code, and was not reproduced.

**A second rule failed in the same way,** and is `experiments/leaving-slow-cores-by-their-best.patch`. A busy host spares some batches and a slow machine none, so it held the leader's best of eight against a follower's median, and ignored work under 2 ms.
It passed simulated noise, but the OpenAPI suite's leader again changed in mid-test on a saturated machine. No log of that move was kept. A process that shares its cores can be twice as slow as its neighbour for eight batches on end, so only a long wait seems to tell the two apart.

**The lead also moved between neighbours in a flood,** four times in a minute, for gains of 7 to 13 ms. A leader's links are the busiest, and a round trip was the least of only four pings. Two nodes' distance is now the least of 4,096, and must be 3 ms. That has not been run on separate machines.

## The tail of a cosigned proof

[At `57a9a0c1`](where-the-time-goes-57a9a0c1.md) an auditor waited 1.1 s for its relay to begin, in eight batches. The run's traces were not kept, so these causes come from reading the code. **Their gains have not been measured on sockets.**

| Suspect | Found |
|---|---|
| Pacing, and sending to the quickest first | They hold no header back, and a batch for 94 ms at most. They may still overfill a narrow link. |
| **The hedge** | It waits twice what is usual, and one late batch became usual at once. After a stall of 500 ms the next was hedged only after 1 s, and a round trip makes that 1.1. Usual is now the median of five. |
| **A batch's last packet is lost** | Nothing followed it for 150 ms, so TCP could not notice. One relay took 148 ms over a delta within its site. A heartbeat now follows after 10 ms. |
| Going home | The old stream was closed once the new had one batch, though it might be two behind. It now stays until the new is level. |

Over three sites, with one cut off, a cosigned proof took a steady 3.6 s. That was the load generator, which asked the silent proof server for every other batch and waited out its 3.5 s.

A server hangs up on a stream that is unread for 30 s, as a restoring proof server's can be, and the follower then shunned it. It now dials the same one again. I take that for the connections that were lost in the flood.

## A million changes a second

A connection carries 4 MB a round trip with Linux's usual buffers, so at full size distant auditors got 340,000 to 530,000 changes a second. An auditor split its stream only when 16 batches behind, and each part stopped reading while it waited for the earlier ones.
Now it reads eight streams from the second batch of over 4 MiB, until 64 in a row are small. It holds at most 48 MiB ahead of its replay, and 6 MiB for each stream. The package also raises TCP's buffers, for auditors that read one stream.

```sh
PART=16 RELAYS=2 AUDITORS=2 ENTRIES=200000 LINK_MBIT_S=10000 CHANGES=500000 TRAFFIC=uniform \
    REST_SECONDS=20 bench/cluster/slow_machines.sh target/release/rootbook calm
```

That took a cosigned proof from 7,631 ms at the median and 9,880 at worst, to 444 and 1,662. It is one run of each, side by side on a busy machine, where roots took up to 980.

**I had wrongly assumed links with room.** At full size three relays could send about 370 MB/s, since two had half of their cores stolen, and their followers needed 400. Auditors then received up to twice what they replayed.

| Cause, from the logs and the code | Now |
|---|---|
| All eight streams were late together, and all were hedged, which made them later | Only one that has all but stopped is hedged, for one batch at a time |
| One stream's shun changed the home of all, and each move reads two streams for a while | One of several goes home only after 10 s of being level |
| One stream trickled for 15 s, and could move only between batches | It may give up under half of its share, once for a batch |
| A relay that goes home reads a large batch twice | Only auditors overlap their streams for those |

With `AUDITORS=4 LINK_MBIT_S=1300`, auditors need four fifths of each link. A cosigned proof then took 5,005 ms at the median and 7,397 at worst before these four changes, and 2,095 and 5,898 after, again in one run of each.
**So auditors still fall behind on links that are so full.** I did not find how much of that is bytes sent twice, and how much TCP's losses.

## What stands in the way, in order

1. **The test of slow machines has not been run whole.** The rig has not run a slow proof server or auditor, a slow disk under any node but the leader, or 100 auditors. Those have [run on small books](runs/main-job-at-0-4-0.md#100-auditors-and-17-relays), but the counts of posts above are arithmetic.
2. **A leader on slow cores** keeps the lead unless that costs a root 5 ms for 10 s, so it raises the p99 of roots by far more than a quarter.
3. **Relays' links.** At a million changes a second a blind auditor takes 64 MB/s and an open one 50, so a relay of 200 MB/s feeds three.
4. **A lost packet** cuts TCP's window below a batch, which then takes a round trip more for seconds. So does a batch that is larger than those before. `LOSS_PERCENT` gives the rig such a link.
5. Eight streams become one with no overlap, so the first batch after a flood is late.
6. An auditor could remember the paths of recent batches. By arithmetic that saves a fifth of the bytes with skewed traffic, and none with uniform.
