# Failover, and the log under open batches

## The problem

0.3.0 left elections to openraft: 500 to 640 ms of silence, whether the leader was slow or its connections had closed. A `submit` across a kill
took 606 ms at the median and 788 at worst. With ledger nodes 340 ms apart nothing was saved, because a leader refuses writes once its lease of
320 ms has lapsed, and every acknowledgement was older than that when it came. A cold call also takes three round trips, and heartbeats had 640 ms.

All figures here are from one 32-core machine with much else running, unless they say otherwise. [The manual](../crates/raft/src/lib.rs) has the result.

## Who decides to campaign

| Option | Why not |
|---|---|
| Shorter openraft time-outs | They are fixed at start, and the lease is the same number as the time-out. A long link needs a long one. |
| Trigger its trial vote on a closed connection | It refuses while its own lease runs, and so does each voter. All followers would also ask at once. |
| Time its heartbeats | It keeps one under way, so at 400 ms they are 400 ms apart. Followers learn nothing of each other. |

So each voter pings the others on a stream of our own, and pushes its standing when that changes. The trial vote becomes a pure function of those
reports, which a test enumerates. openraft's lease is set to 50 days and every vote goes round it. `is_in_touch`, which spared tickets a barrier on the
strength of that lease, is gone. The waits for an heir and after a split vote became one rule, counted in real syncs.

Each change by itself, in paused time (`tests/cluster/failover.rs`, 20 seeds, settled for 20 s), from the fault to a command committed by the next leader:

| Variant | Killed, 2 ms apart | Cut off, 2 ms | Killed, 400 ms, three voters | Failovers that took several terms |
|---|---|---|---|---|
| As built | 16 to 18 ms | 136 to 156 ms | 1.4 s | 0 of 40 |
| Candidates not ordered | 72 to 804 | 202 to 616 | 5.1 | 40 of 40 |
| No replication stream opened beforehand, or used twice | 22 | 152 to 160 | 3.8 | 0 |
| No connection kept warm for votes | 16 to 20 | 136 to 156 | 2.2 | 0 |

The first two columns differ by what a closed connection gains. Paused time makes rivals exactly simultaneous, so the second row is a worst case.
A follower that lacks the winner's last entries costs two more round trips, in which openraft finds where the logs part.

## A killed process closes its sockets last

Linux frees memory first: 700 ms for 3 GB of small pages, and 25 ms for huge ones. A ledger node of 20 million entries closed its sockets 115, 116 and
132 ms after SIGKILL, so at any real size a kill was only a silence. With a child that shares the memory and outlives the node, that is 3.7, 4.5 and 4.7 ms.
A thread cannot do it, since nothing says which thread dies last. A separate process that held copies of the sockets would need each one passed to it.

## Noise: a wrong guess

At first the time-out was twice the longest silence under 320 ms on that link. It held no needless election in 37 minutes here, at load averages
of up to 419. But on separate machines at 300M entries, single links stalled for 50 to 300 ms now and then. Time-outs grew to 330 to 550 ms, and every
root after a pause or cut took 365 to 594 ms. One link's stall deposes nobody, so nothing had been gained. And an election there took 12 ms: replacing a
leader that stalls for 300 ms gives an earlier root than waiting for it.

Now noise adds at most a third, and only a voter that was really deposed for a short stall is given longer. That is a trade: a machine that stalls
for over 160 ms while it leads loses the lead once, and after that its real losses are noticed later. With this rule three idle clusters ran for 16 minutes each, and one with streamed
batches for 12, at load averages of 16 to 190, and none held an election. That is an hour in all, and not an hour on end.

Giving way had a like fault. It compared all the computing of a batch, and on those machines moved the lead from a node that was busy for 374 ms of each
interval. With streamed rows that says little of how late a root is, so the result must now also come 5 ms later after the close.

The pings cost an idle follower 2.7% of a core, against 1.9% in 0.3.0. It was 4.3% until openraft's own heartbeats were slowed to 100 ms.

## Other runs of the failover

At load averages of 100 to 190, and before the client kept connections warm, the median and worst of 40 roots with three nodes 3 ms apart were
95 and 216 ms after a kill, 186 and 306 after a pause, and 176 and 223 after a cut. With no fault they were 24 and 48. Every fault took one term.
At 400 ms a root after a kill still comes about two round trips later than the election and the commit explain.

## The log

`examples/commit_latency.rs`: three voters, TLS on loopback, a real disk, and chunks of 12 KB. The variants ran side by side at a load average of 43, so the
tenth percentile says most. Times are from proposal to commit, p10 / p50 in ms. Counts are for the whole run of 300 rounds.

| Variant | A close alone | With a chunk | With 100 chunks | System calls | Context switches | CPU |
|---|---|---|---|---|---|---|
| Before | 1.25 / 1.9 | 1.55 / 2.5 | 16.2 / 24.4 | 972,000 | 408,000 | 25.0 s |
| Waiting commands go in together, and free bytes are counted ahead | 1.40 / 2.3 | 1.40 / 2.3 | 4.0 / 6.9 | 298,000 | 127,000 | 10.3 s |
| And one write for each message, or run of answers | 1.20 / 2.1 | 1.32 / 2.2 | 3.5 / 5.8 | 230,000 | 122,000 | 9.4 s |
| The same on one network thread, and not eight | 1.21 / 2.2 | 1.30 / 2.1 | 3.6 / 6.1 | 137,000 | 63,000 | 7.5 s |

Each chunk had gone to a disk thread and back to count free bytes, and then through Raft alone. A close alone gained nothing that shows: it is one
sync, and four threads woken in turn. Fewer threads save processor time and no latency.

**Syncing rows lazily did not pay.** A close that arrives during the rows' sync waits for the rest of it, and then its own. So rows were left unsynced for up to 20 ms
(`experiments/unhurried-rows.patch`). The close's median went from 1.30 to 1.61 ms, and from 1.39 to 1.70 in another run, probably because its sync has more to write and finds the
threads asleep. With 2 ms added to each sync it went from 3.34 to 2.99. It would suit only slow disks, so a close can still wait for part of a second sync.

Pipelining was deep enough: with an entry every 5 ms on a link of 400 ms, the last commits in one round trip, and a test says so. The cache, the window and messages are
limited in bytes. Nagle's algorithm was off already, and slow start after idle cannot be switched off for one socket ([tails](tails.md)).
