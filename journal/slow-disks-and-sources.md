# A slow leader's disk, and a slow source

Both faults were met on VMs, with 300 million entries and 50,000 changes every 500 ms. Neither part had failed, so nothing was logged.

## The leader's disk

With the leader's disk capped at 50 operations and 20 MiB a second, roots took 50 ms for 19 s and then stopped until the cap was
lifted. The same cap on a follower made no root late.

**The cause** was our own bound. Two followers commit without the leader's disk, so the leader takes no batch while it has more than
`window_bytes` unsynced: 32 MiB, or 27 batches. Heartbeats need no disk, so it kept the lead. A test in which only the log's writer
hangs waited 60 s for a commit and gave up. Reading the path found more waits of the kind: the count of free bytes before each batch,
the limit of 64 unarchived batches, the read of an old header, and a page fault in the tree. The first of these is what stopped the
test in which every disk job hangs.

| Option | Why, or why not |
|---|---|
| A larger window | It only puts the stall off, and the archive's limit comes 32 s in. |
| Stop heartbeats when the disk is slow | It costs a whole election, and with all disks slow nobody leads for long. |
| Hand over when the window is half full | It misses every wait but one. |
| **Time each wait, and hand over after a second** | Chosen. The log is timed by a task that asks for a flush 20 times a second, so a commit does no more work. |

Only the last was built. The archive counts only from a quarter of its limit, since a short lag there delays no root.

**The first version made things worse when every disk was slow.** It asked the followers how long they had waited of late. They had
been given nothing to write, because the leader was stuck before the append, so they said zero. The lead was handed over, and the
batch took more than 30 s. Now a follower answers only after a fresh sync, and a majority without the leader must answer within
320 ms. The heir must also have waited less than half as long as the leader in the last 15 to 30 s, so the lead cannot go straight back.

**That failure led to an older one.** We killed the leader of three nodes whose every disk job took 600 ms or more. With one seed of
eight, nobody was elected in 30 s: the election timer runs during the sync of a vote, so two candidates that start together stay
together. From the second leaderless term on, a node then waited one to eight of its own syncs, which was [not enough](#elections-on-slow-disks).

**A deposed leader's Raft is deaf** until its disk holds the new term. So the node says that it no longer leads before it hands over,
and a ReadIndex that is under way ends with the lead. Otherwise the exchange would wait on it.

**Review found a leak there too.** The deaf node still took the new leader's entries into openraft's queue, again at each redial:
45 MB a minute. It now accepts a stream only once its Raft answers.

The simulator's slow machines delay a job by 320 ms at most, too little to count on for a hand-over. So 1,000 seeds were also run with
`slow_disk_ms` at 100, and passed. Of the first 60, four handed over.

### On VMs

Three ledger nodes on 8-core VMs, with 50 million entries and 50,000 changes every 500 ms. The generator and seven followers shared
a fourth. Folds are a sixth of the full size, so the cap was lower. One run each, with the cap on for about 55 s:

| Build | The leader's disk, a second | Late roots | Slowest root | Stale proofs |
|---|---|---|---|---|
| Before | 50 operations, 3 MiB | 55 of 140 | 13,287 ms | 1,745 of 14,000 |
| After | 50 operations, 3 MiB | 0 of 140 | 165 ms | 0 |
| After | 10 operations, 1 MiB | 0 of 160 | 134 ms | 0 |

In the first run roots came in bursts of 13 or more, about half of the window, as each long sync ended.

### Elections on slow disks

A run on a busy machine had [no working leader for 14 to 21 s](outside-check.md#on-one-machine), and the wait after split votes was
suspected of being too long. It could be, but it was more often too short. An election takes the candidate's sync and then the voters',
while the timer runs. The wait began only in the second leaderless term and grew by 320 ms a term. So among five voters the loser
asked for the next term at once, the voters had no leader's lease yet, and the winner was deposed before its first commit.

| Option | Why, or why not |
|---|---|
| Wait from the first term, for a multiple of the slowest recent sync | A disk that has recovered delays every election for up to 30 s. |
| A multiple of this term's own sync | One sync that hung for a minute costs ten. |
| **Make 3 to 10 real syncs** | Chosen. A quick disk is done before the timer runs out, and a slow one when it recovers. A vote may have to wait behind one. |

Only the last was built. Ranges of 2 to 5 and 3 to 6 did about as well. These are the seconds until a commit in `tests/cluster/healing.rs`, in
simulated time, over 400 seeds, half on three voters and half on five:

| | Before: median, worst | After |
|---|---|---|
| The leader dies, and every disk job takes 1 s: five voters | 10.6, 40.7 | 4.6, 10.6 |
| The same on three, worst only | 7.5 | 12.5 |
| Such disks recover in the seventh term that is cut short | 0.01, 5.0 | 0.01, 0.6 |
| Random splits and slow disks end | 0.2, 1.0 | 0.2, 0.6 |

A tie among three now costs more, since the first retry waits too.

### A hung leader and slow followers

The followers had 320 ms to show a sync, however long the leader had waited, so with slower ones no root was ever published. They now get a
quarter of the leader's wait, up to 3 s. With followers' jobs of 400, 900 and 2,500 ms, the batch took 4.1, 6.4 and at most 21.4 s in simulated time.

That alone failed when only the leader's archive was stuck. Its log was the quickest, so it won the lead back during the heir's election: 33 to 42
terms in 20 batches. Keeping it from campaigning was not enough either: it granted the other follower's trial vote, which split the real one, and
6.4 s became 9.6 to 11.4. So a leader whose heir has not won in 320 ms stops its Raft for two of their syncs. A majority has just answered without it.

That test then failed once, in a run on two cores. The cores were not the cause: in 400 runs with 2,500 ms jobs it failed 5 times. The heir asks for votes only after
its own sync. Now and then another follower passed a trial vote meanwhile, and split the real one.

| Runs with a split vote | Three voters, 2,500 ms | Five, 900 ms |
|---|---|---|
| At first | 5 of 400 | not counted |
| The old leader refuses trial votes | 0 of 1,500 | 8 of 700: the followers grant each other's |
| **Instead, followers that hear of an heir wait for twice their slowest recent sync** | 0 of 1,000 | 0 of 1,000 |

Real syncs, as after a split vote, were set aside here, since the vote for the heir would queue behind one. The test's limit is unchanged.
The first version of the wait outlived the election, and so delayed the next if the heir died at once. It now ends with the term.

### What is left

- If the followers' own syncs take over 3 s, a leader keeps the lead even with a hung disk. No vote would be in time anyway.
- A follower that has just recovered is no heir until its long wait is forgotten, or the leader's has grown to twice that.
- A hung disk under a fold or a checkpoint alone delays no root, and is not timed.
- The wait for an old header has [no test of its own](strict-checks.md). All disks being slow was tested only in simulated time.

## The slow source

With a relay's link capped at 50 Mbit/s, a proof server behind it was stale for about 8 s. A slow source got ten probes, because a new
connection over a long round trip is slow at first, and then the batch in hand was waited out. Ten seconds later the follower went
home, on a new connection, with the same patience.

A lower count for every connection would unsettle new ones, and would move every follower at each very large batch. What tells those
apart from a fault is the bytes: a connection keeps a running mean of what it delivered between probes while it was level. If it is late
at two probes, and delivered less than that mean each time, it is left at once, in the middle of a batch. A new connection's mean is
zero, and a large batch arrives at the link's rate, so both keep their ten probes. A follower whose own link is slow hurries once, since
its next connection is never level.

Going back to a source that has lagged, a follower expects what it was getting from the one that it left. Each lag doubles the time
until the next try. In the test, in simulated time, the slowest batch took 4 s before and takes at most 2 s now. This was not measured on VMs.

**Review found a fault in the doubling.** Shunned sources were ordered by when their shun ends. One with a long shun then stood behind
dead ones, and no probe reached it: a follower sat for 21.5 s beside a source that had recovered. They are ordered by when they failed.
