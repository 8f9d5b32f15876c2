# Proofs while a site is slow

## The problem

[With one site of three slow](runs/sites-at-full-size.md), no proof failed, but 1% took over 1.5 s, against a target of one. That site had a proof server and etcd's leader.
And [on busy hosts](where-the-time-goes-9cda93d5.md) a proof took 22/112 ms, where a root beside it took 14/44.5.

## Causes

1. **Slow rounds of freshness came in bunches.** Eight may be under way, and under load one begins every 4 ms. So if a round takes over 32 ms, all eight begin together, and whoever comes next waits for their end and then for a whole round.
2. **Clients left a silent server, but not a slow one.** A health check on an open connection came back within its 300 ms. The generator did not even ask, as long as any answer came, so half of its load stayed there.
3. **The generator may have waited for its own connections.** Those of 50 ms of proofs are the default, and 6,000 for each server last until a proof takes 600 ms. That run kept no count, and `queued_tries` now does.

## Changes

**Once half of the places are taken, rounds begin an eighth of the last one's time apart.** That sets only the pace: a request still waits for a round that began after it came.
On a paused clock, with 2,000 requests a second, the waits are these, as median/longest in ms:

| A round takes | Before | Now |
|--:|--:|--:|
| 15 | 17/18 | 17/18 |
| 70 | 79/113 | 74/78 |
| 400 | 574/773 | 425/449 |

**A server is left if the next, asked 100 ms later, says first that it is ready.** As before, nothing is asked until a call has taken 300 ms, and the first call goes on. The generator uses the same function, and keeps the slow server for what the other has no connections for.
The page is as it was. Its check needs a new connection, which by arithmetic already takes too long at such a distance.

Real nodes then had a proxy before one of two proof servers, and another before the anchor's MinIO. The first added 175 ms to a round trip and held 2% of its reads for 375 more. The second added 300.
Each fault lasted 18 s of 20, at 600 proofs a second, with no batches. The old build was a release and ran twice, and the new a debug build that ran once, at a load of 180 to 550. No proof failed or was wrong. Times are p50/p99 in ms.

| Slow | Shows | Before | Now |
|---|---|--:|--:|
| The anchor | Spread rounds | 378/624; 420/626 | 347/389 |
| One server | Leaving it | 23/565; 22/565 | 11/250 |
| Both | | 520/969; 565/1,179 | 344/529 |

A first try of the debug build answered nothing, and its logs were lost. It had lacked the larger stacks that such a build is run with, which I take for the cause.

## Not chosen

| Option | Why not |
|---|---|
| More rounds at once | Each takes a connection to every ledger node, and a slow anchor would be asked no less |
| Spacing by the oldest round's age, with no memory | By reasoning, they bunch again as soon as the old ones end |
| A second request after a fixed time | It doubles every check that waits for auditors, and every rebuild |
| A shorter health check | Every far user would leave every server |
| Letting the leader read etcd more often than every 7 ms | Up to 3 ms of the median, for reads that compete with the root's write. Not tried |

**The median of 22 ms stays.** It is the user's trip, the round's trip and the anchor's read, and half of each pause between rounds and between reads.
No sign was found that replay starves answers: the port has event loops of its own, which ask for short turns. That was read, and not measured.
