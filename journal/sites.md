# Sites, and where the lead goes

At full size, over three sites 12, 20 and 30 ms apart, a root took 35, 44 or 69 ms by which site led, and the lead stayed wherever it fell. Followers were dealt to sources by their places in the roster,
and no command knew that two machines could be lost together.

## Who knows of sites

| Option | Verdict |
|---|---|
| A field in the roster | Auditors of 0.3.0 refuse it. |
| Each `node.toml` | Telling a running ledger would take a restart of every node. And a name says nothing of distance, or of where the exchange and the anchor are. |
| Only the operator's folder, while nodes measure | Chosen. A wrong or missing site can mislead `can-stop`, but cannot slow a root. Outside auditors gain too. |

A weak layout is named and not refused. With two sites, one must hold a majority, and that is still better than one site. A server with no site may be in any, so `can-stop --site` says no until it has one.

## The lead

A root crosses the network four times there and back: from the submitter, twice to a majority, and to the anchor. With the exchange and etcd's leader in site a, the floor is:

| Leader in | Submitter | Majority, twice | Anchor | Sum, ms |
|---|---|---|---|---|
| a | 0 | 24 | 12 | 36 |
| b | 12 | 24 | 24 | 60 |
| c | 20 | 40 | 32 | 92 |

- **The submitter** times each ledger node, and says so with each submit. A node could not tell its calls from an operator's, who has the same key. If a client says nothing, it is taken to sit beside the present leader, so no move can harm it.
- **The majority** comes from the pings that voters exchange anyway.
- **The anchor** is timed by a read, since a follower writes nothing.

The leader hands over if a follower would gain 5 ms and a tenth at ten looks in a row, which takes five seconds. It does so just after a root, which leaves the whole interval for the election.
A node that has lost the lead for any cause is not drawn back for 30 s, and twice as long each time. That bounds any quarrel with the rules for slow and full disks.

**A wrong guess** was that the least of four times, over five seconds, would be free of noise. On a busy machine the lead once moved between the two nodes of site a, for a gain of 15 ms that was not there.
No round trip can shorten by more than the two nodes are apart, so a gain now counts only up to four times that.

## Followers

Each times its sources, and is dealt among those within a quarter and 5 ms of the nearest. The probe that returns a follower to its own source then does the rest. It goes by the least of 64 times,
since a busy relay that looked far would send all its followers to the next. From 100 ms away all three sites count as near, so outside auditors stay spread.

## Measured

`bench/cluster/three_sites.sh`, with 100,000 entries and 1,000 streamed changes a batch, once each. These are development builds on 32 cores with a load average of 150 to 280 from other work,
so **the milliseconds are far above what an idle machine would give**, and say nothing of the target of 45 / 60. Every answer was checked.

| Case | Anchor | Close to root, ms |
|---|---|---|
| The lead moves from c to a, after 6 s. No root was late | A bucket near all | p50 105, then 74 |
| | etcd | p50 140, then 70 |
| Site a is frozen, with the leader, a relay, a proof server and two auditors of six | The bucket | worst 374 |
| The same, with etcd's leader too | etcd, with its default timers | worst 3,054 |
| | etcd, with `--heartbeat-interval 30 --election-timeout 300` | worst 625 |
| The same, and every other node is killed and started | The bucket | worst 9,249 |
| | etcd, with those timers | worst 10,117 |

Each relay ended up reading a ledger node of its own site. Nothing here moves etcd's own leader: with that in site c, the floor is 60 ms.
