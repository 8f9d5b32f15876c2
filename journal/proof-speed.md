# Proofs a second

[The manual](runs/cluster.md#proof-servers) has today's figures and the machines. This page has two rounds of work, the later first.

## One path, overlapping rounds and a stream of shares

**Key ranges and the median gained, and the cost of a proof did not.** Split servers answer 1.7 times as many proofs as 0.3.0's. An unsplit server answers 4 to 26% fewer
in six pairs of runs under the usual load, half of which names an old root. With the newest root alone the two are level, within a wide spread.

### Where the time goes

One server of 8 Zen 3 cores, flat out over loopback with 2,400 connections, skewed keys and TLS. It answered 133,000 a second at 60 µs each, and the bare
server 285,000 at 27. This is one run, under `perf`, on a host that was in other use.

| Part | µs | In the bare server |
|---|---|---|
| The kernel, on the users' threads | 22.7 | 17.2 |
| Of that, the unlock after waking the generator's cores | 7.7 | 4.2 |
| The walk: siblings, and undo records for an old root | 4.5 | |
| The bucket, and its chain of changes | 3.7 | |
| Hashing: the bucket and the check before sending | 3.2 | |
| Encoding the proof, and reading it again for the check | 2.8 | |
| Freshness rounds | 1.3 | |
| HTTP, TLS, tasks, allocation, replay and the small parts of proving | 22 | 10 |

No function of ours has 8%, and shared counters and locks are under 1% each. On Zen 5 the hottest single instructions were all loads that miss the cache:
the next free block in mimalloc (4.2% of the server), the next link of a cell's chain (6.5%), and the search in an undo record (2.8%).

The last two are the price of [the in-place engine](in-place-engine.md). A proof under a root 50 batches old looks in 50 undo records. A busy key
changes in every batch, so its reader also follows 50 links, each found only by reading the one before. 0.3.0 kept each version's nodes and did neither.
So the undo record now keeps each cell's old head, which the writer already held for undoing, and the second is one step. That came after the figures below.
By itself, in `bench-engine --entries 20000000 --layer ledger --serves-proofs --threads 4 --warm-up 110 --runs proofs:100`, in turn on a busy Zen 5:

| `--mix` | CPU a proof before, µs | After |
|---|---|---|
| `skewed` | 22.2, 22.0, 18.7 | 13.7, 12.7, 11.6 |
| `uniform` | 8.1, 6.5, 11.2 | 7.2, 9.9, 10.2 |

It costs 1% more memory. The benchmark had drawn its proofs uniformly whatever the changes were, which is why the engine's own figures never showed this.

At 20,000 a second a proof costs about twice as much as flat out, and so does the bare server's answer. Eight loops then have 2.5 requests each in a millisecond.
Of a server's 2.1 cores, the loops took 1.55, rounds 0.24 and replay 0.25.

So the floor for that rate on these machines is about 1.3 cores before anything is proved: bare's 0.8, rounds and replay. The floor flat out is bare plus the 14 µs of proving and checking,
which would be 66% of bare. The other 19 µs are rounds, replay, more wake-ups, and the same HTTP and TLS code running slower, which I take to be colder caches.

### What each change gained

| Change | By itself |
|---|---|
| A stream of shares from each thread, in place of a call for each | 40,000, 40,000 and 43,000 a second from four servers of one core, against 0.3.0's 22,000, 25,000 and 24,000 in turn with them. That is with every other change, but those together made unsplit servers slower. |
| Overlapping rounds | A proof's median at 20,000 a second is 6.2, 7.4 and 6.2 ms against 0.3.0's 7.5, 9.4 and 7.6, where a round trip is about 3. No build had this change alone. |
| One path in place of parties | Less code. Putting parties' work back gains nothing: see below. |
| A thread for the rounds | 0.27 cores in place of 0.37 at 20,000 a second, and 2,500 wake-ups a second in place of 6,000. One run each, summed by thread. It is too little to see in a server's total. |
| That, with gates that are one atomic, a count for each thread, and requests that start a round which is due | 112 µs in place of 132 at 20,000 a second, and 60 in place of 68 flat out. One run each on the Zen 3, whose host grew busier in between, so this is an upper bound. |

### Tried and left out

Cores of each of two servers at 20,000 a second, and µs a proof at about 65,000. The variants took turns, in runs of 6 s.

| Variant | Cores | µs |
|---|---|---|
| As it is, before and after the next three | 2.22 and 2.58, then 2.17 and 2.43 | 69, 66 |
| A thread's lone tags proved 16 at a time, scouted together, with their checks side by side in the lanes | 2.16 and 2.50 | 73 |
| The allocator hands out the block that the thread freed last | 2.11 and 2.13 | 62 |
| Both | 1.96 and 2.50 | 65 |
| Loops nap until the next millisecond while rounds are crowded, in four runs | 1.82 to 2.39, against 2.07 and 2.35 without | |
| Loops always nap, with one server under load | 1.69, against 2.35 | |
| 500 rounds a second in place of 1,000, likewise | 2.15, against 2.35, for 1.6 ms more | |

- **Proving together** can save at most the 3 µs of hashing and the first misses of a walk, and it costs every request another turn of its task.
- **The allocator** looks worth 5 to 10%, from two runs. It is unsafe code under every role, and as written it leaks a few blocks when a thread ends. It is the next thing to try properly.
- **Naps** were my wrong guess. One run of loops that always nap promised a quarter, but that would hold up a lone caller. Napping only in a crowd cut wake-ups from 13,000 a second to
  10,000 and saved nothing. The tunnel between these machines already delivers requests in bunches, so a real network card may differ. The crude form probably read its sockets only every other millisecond.

The generator misled too. It gave one thread to 2,000 whole checks a second, which that thread could not make, so they seemed to take a second. It now gives one to 500.

### Review

A request joins a wait only while the count of rounds is what it was when the wait was made, and the count rises before a round asks anything. A question carries the newest
round that had begun, and counts for no later one. So no answer is older than its request, and clocks only set the pace and give up. Shares are checked by their holder, by the server that
asked, and again once joined.

One thing had no bound: a link kept the questions of askers who had left for as long as its holder went on talking. It now keeps 16,384.

A caller who half-closes cannot be told from one who has left, so answering the first means finishing the work of the second. The gates bound that work, but
an abandoned proof that waits for the disk, here or at a holder, now keeps its place until it is done.

## Event loops and parties, for 0.3.0

The target was 200,000 a second on 8 cores. It reached about 165,000 on Zen 3, up from 123,000 by the same method. Parties and climbing have since gone.

### A generator that can saturate

An open loop past the server's limit measures mostly its own backlog. `--flat-out` has each connection ask again when it has
its answer, so the rate is the server's. Every answer is still checked, through the client library, and a proof costs the
generator about as much as the server. I did not write a leaner client. It takes many connections: with 1,024, the server's
cores were idle 7 to 9% of the time, and with 2,400 about 1%.

### Where the time went

The profile was flat, as [before](tails.md#what-a-proof-server-spends). The clue was that a proof cost 48 µs on one core, 55 on
four and 63 on six. So before building anything, I ran six servers of one core against one server of six, in turn: 134,000,
133,000 and 143,000 a second against 116,000, 110,000 and 117,000. An earlier look, at one thread against three, had made a
runtime for each core seem not worth building.

| Change | Why |
|---|---|
| An event loop for each core, on the users' port (`host/src/public.rs`) | A connection, its socket and its allocations stay in one cache. Replay no longer queues behind users. |
| Parties (`prover/src/party.rs`) | The requests that a thread reads together share one wait for a round, so the round wakes one task there. |
| Scouting (`store/src/scout.rs`) | A party's walks take their steps in turn, so their cache misses overlap. |
| Climbing (`prover/src/climb.rs`) | The check before sending is a chain of some 25 hashes. A party's chains share the lanes. |
| `rounds.busy_per_s` | Rounds no longer wait behind users, so at saturation they ran more often than anybody gained by. |

The check is still the user's verifier on the encoded proof. It borrows a hash only when both children are the bytes that it has
just read, so a wrong climb cannot pass a wrong proof. Checking the walk alone would be cheaper, but would no longer check what is sent.

One build had a switch for each. These are microseconds a proof in two runs of 2 s, on 5 cores of a Zen 5 whose other cores were busy:

| Variant | µs |
|---|---|
| Neither loops nor parties | 50, 49 |
| Parties alone | 49, 59 |
| Loops alone | 48, 50 |
| Both | 45, 40 |
| Both, without scouting | 41, 36 |
| **Both, at 1,000 rounds a second** | 40, 29 |
| That, with the loops pinned | 37, 30 |
| That, with the kernel's usual turns | 35, 32 |

The noise is as large as most of the differences. It shows that neither loops nor parties pay alone, and no more. **Scouting is not
shown to pay end to end.** It stays because the walk's share of the profile fell from 5.3% to 3.2% at 10 million entries (with the other changes made too), and larger trees miss
more. Pinning the loops gave 166,000, 167,000 and 188,000 on the quiet machine, against 173,000, 163,000 and 162,000 just before. That
is within the spread, and a pinned loop cannot leave a core that hashing has taken, so they are not pinned.

### On a quiet machine

`bench/cluster/proofs.sh`, on 32 Zen 3 cores, with 20 million entries and 50,000 changes every 500 ms. Old (`f93fc0f`) and new ran in turn,
6 s for each load, with one generator for both. New is `6c53f6a`, or `1efd710` in rows marked *. No answer was wrong, stale or failed.

| | Old | New |
|---|---|---|
| Thousands a second, 2,400 connections | 121, 131, 123 | 150, 164, 171 |
| µs a proof, with replay and rounds | 64, 59, 63 | 52, 48, 46 |
| Thousands a second, 1,024 connections * | 133, 120, 120 | 156, 146, 152 |
| At 20,000 a second, p99 in ms | 5.9, 4.3, 5.4 | 3.9, 4.6, 3.8 |
| The same * | 4.0, 4.4, 4.1 | 3.6, **7.3**, 4.0 |
| µs a proof at that rate | 132, 119, 126 | **165, 152, 165** |
| Thousands of new TLS connections a second, at most | 20, 23, 21 | 22, 22, 23 |
| At 5,000 of them a second, p99 in ms | 62, 35, 103 | 122, 81, 46 |

**A lightly loaded server costs more than it did:** 3.2 cores at 20,000 a second, up from 2.5. I take that to be the threads that each round
now wakes, and did not profile it. The 145,000 measured earlier came from an open loop, and is not comparable with the first row.

Of the saturated server's time, the kernel has about 35%. Some 9 of those points are in the unlock that follows a wake-up, which I take to be
the cost of waking the generator's idle cores over loopback. Hashing has 8%, freshness rounds and the feed 4%, and no other function over
2.5%. So 200,000 on this processor needs many small gains, or several requests in each system call, which HTTP/1.1 without
pipelining does not allow. Servers that hold a key range use the loops but no parties, and were not timed.

### A true overload

12,000 connections, each asking again at once, are more than the 8,192 requests that a server admits. From the runs marked *:

| | Old | New |
|---|---|---|
| Thousands answered a second | 70, 76, 76 | 115, 131, 128 |
| Thousands refused in 6 s | 330, 364, 368 | 97, 73, 80 |
| A root, p50 in ms, at 20,000 proofs a second | 54, 51, 52 | 52, 54, 54 |
| A root in the overload | 60, 54, 54 | 59, 55, 56 |
| Close to a cosigned proof, p50, at 20,000 a second | 110, 104, 103 | 99, 101, 103 |
| The same in the overload | **1,207, 1,145, 1,224** | 236, 246, 237 |

Ledger nodes had 4 cores each. Their roots moved by 1 to 7 ms. But the old server's follower and the requests for roots stood in one queue with
every user, so a cosigned proof came over a second late. That figure includes the probe's own wait as a user, in both columns, so it bounds
the delay to replay from above. Folding has a low priority, and how far it falls behind in an overload of minutes was not measured.

### A reader who stops

400 connections to a plain port sent requests and read nothing: 300 with many small ones, and 100 with 1,000 tags.

| | Before | With `TCP_NOTSENT_LOWAT` at 32 KiB |
|---|---|---|
| The most unsent in the kernel | 1,006 MiB | 12 MiB |
| The server had dropped them all by | 45 s | 15 s |
| Left in the kernel after that | 203 MiB, for over 4 minutes | Nothing |

The server kept its promise, and the kernel did not: a closed socket goes on offering its megabytes to a caller who still acknowledges
probes, and no limit of ours counts it. I had expected to find the fault in the process. That grew by 190 to 250 MB, and in the longer run gave
most of it back after the allocator's five minutes.

### Loops cost the tail on a shared machine

All of the above gave the server cores of its own. The comparison with `baseline`, where 39 nodes share 32 cores, then had a proof p99 of 32 to 59 ms against
`baseline`'s 16 to 34. A quarter-size copy on 8 cores did not show it. At full size on Zen 5, in runs of 12 s that took turns:

| Variant | p99, ms |
|---|---|
| 0.2.0 | 5.9, 6.0 |
| Four loops, which is the server's share | 11.5, 12.2, 16.6, 11.4, 11.1 |
| Sixteen loops | 7.1, 12.9 |
| **Parties on the shared runtime** | 7.9, 7.4, 6.9, 7.3, 6.7 |

Thirty auditors hash at once, and a loop that is waiting for a core has nobody to take its connections. So a server has loops only where `machine.share` is 1.

A review of that change found a race that loops had hidden. A guest that had its place in the channel, but was preempted before it was queued, could miss a host that another thread
had taken over, and wait for ever. It was seen only in a copy of the code with the stall forced. The host now drains the channel until no place is outstanding.
