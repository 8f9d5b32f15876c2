# Knowing that an answer is fresh

## The problem

A proof server must be within 2 batches of the ledger or say `stale`, and a healthy one must not say
it. A timer cannot tell: a backlog publishes 20 batches a second, and a server that is cut off hears
of none. A lease from the leader can, but then publication waits for followers. Neither was built.

## The rule

A batch is published once a majority has logged its seal. So the server asks the ledger nodes for
their newest logged seal after the request arrives. Any majority of those answers bounds what had
been published. Requests that arrive during a round wait for the next one.

The first sketch, "take the highest of the first majority to answer, and compare", is safe but calls
healthy servers stale. Each difference from it has a test in `crates/prover/src/freshness/tests.rs`.

| Case | The sketch | What we do |
|---|---|---|
| A deposed leader holds seals that will never commit | Stale whenever it answers quickly | Any majority will do, so use the one with the lowest seals. |
| A burst puts the server 5 batches behind for a moment | Stale | The round waits, up to 500 ms, for the server to come within 2. |
| One ledger node is slow | Its question is cancelled, which closes the connection: a handshake every round | One question a node at a time. It may outlive its round, and its answer then counts for none. |
| The ledger is down | Every proof waits out the time-out | After two failed rounds, answer `stale` at once and keep asking unprompted. |

Fresh is not newest: `prove` straight after `submit` could show the old balance and be within the
promise. Making every request wait for the newest seal would put the time to relay and apply a batch
into the latency of every proof that follows one. So it is a request's choice, `catch_up=true`, and
the client library's `prove` makes it.

Reading the code turned up two races before any test did. The oldest root could leave the window
while its request waited for a round, so a named batch is now proved first. And a repair could set
the server back after its round, so the batch that is actually served is held against the bound again.

## Across a restore

Two majorities of one ledger share a node. A restored ledger shares none with the old one, and a machine that is resumed with its memory is its own majority.
Only the anchor is common to both. So a ledger node answers only within 10 s of beginning its own read of the anchor's end, and only if it has got past every marker that the
read found. It adds the anchor's newest batch to its answer. One with no such read [asks a peer](bugs/saving-ledger-gives-only-stale-proofs.md) for each question. `restore` lets nobody sign for 11 s after its marker, unless each old node is stopped on its own machine or named with `--absent`.
The check of a majority stays, and so does `restore`'s question about a silent site, so the stopwatch is never the only defence within one ledger.

| Option | Verdict |
|---|---|
| Stop answering once a read has failed | A read that hangs has not failed, and `restore` would not know how long to wait. |
| Renew on a write, or on a peer's word of a slot | A paused node can find its own bytes in a slot that a peer wrote long ago, and a peer's word can be as old. |
| Wait until the node has applied every slot that the read found | A node that is only replaying would lose its say. Its log is what counts, so only markers must be passed. |
| The stopwatch alone | It stands still while a machine is suspended. The lease also ends when the wall clock has moved on by as much, which at worst costs one read. |

## A read for each question

A resumed machine resumes its lease. So with an anchor outside, a node also looks at the anchor's end after each question has come. Questions share a
look by counting, with no clock. That closes the fault for a bucket or etcd. A folder resumes too, so it is not read.

It was first set aside, since finding the end took three requests in a row. But the lease already shows that the anchor is sound, and the look needs only a
bound. So it asks for the two slots after the newest known, side by side, and searches only if both are taken.

| Option | Verdict |
|---|---|
| Only the next slot | Each batch would send some looks into a search, which a far bucket cannot finish within a round. |
| Keeping the slot that a look finds | The first draft did, and an old test failed. A write to an emptied anchor leaves a stray, and learning that released its batch. |
| Going by the lease if the look fails | The resumed machine that was first seen could not reach its bucket. |
| Asking a peer at once, as for the lease | Each question would become three. A peer is asked after 150 ms. |

A proof now waits for a round trip to the anchor, and up to 20 ms for the look before. It says `stale` from the first moment of an outage, and
[while the anchor is slow](bugs/slow-anchor-makes-a-level-server-say-stale.md). The figures below are from before there was an anchor.

## What it costs

`rootbook bench cluster` against 3 ledger nodes, one relay and one auditor: 20,000 entries, 100
changes a batch, 20,000 proofs a second in all, 10 s, one run each. The 32-core machine was shared
with builds, so the column "busy" matters, and the tails are partly theirs. With no proofs a ledger
node used 0.05 cores. No answer in any run was stale or wrong.

| Servers | Rounds a second, each | Busy | A ledger node | Proof p50 | p99 in the best second | p99 in all |
|---|---|---|---|---|---|---|
| 2 | back to back | 74% | 0.40 cores | 0.85 ms | 1.0 ms | 14 ms |
| 2 | 1,000 (default) | 40% | 0.18 cores | 1.3 ms | 1.9 ms | 2.1 ms |
| 50 | 1,000 | 50% | 0.96 cores | 0.94 ms | 3.1 ms | 543 ms |
| 50 | 200 (default) | 84% | 0.42 cores | 9.4 ms | 7.9 ms | 411 ms |

Sharing rounds bounds their number only while a server is busy. Fifty servers with 400 requests a
second each hold a round for nearly every request, and the first version, which limited each server
alone, let them take a core from every ledger node. Now the roster's servers share 10,000 rounds a
second. Up to ten servers lose nothing by it. Fifty wait up to 5 ms for a round and so miss the 5 ms
target, unless the operator raises `rounds.cluster_per_s` and pays in ledger CPU. We chose the root's
latency over the proof's.

The third row's 543 ms is all from its first two seconds, when the generator opens its connections.
Part of such starts was [the descriptor table](transport.md#the-first-seconds-were-always-slow). The
rest is not explained.

## Proofs a second

One server with 8 threads and 200,000 entries held 20,000 proofs a second at p99 5.0 ms, with the
machine 68% busy, for 81 µs of CPU a proof. Offered 200,000 a second with the machine 94% busy, it
and the generator fell behind, at 38 µs a proof. That would be just over 200,000 on 8 cores of its
own, which these runs do not show. [Performance](../docs/performance.md) has the current figures.

The profile is flat. Under overload the kernel took 39%, and no function of ours over 6%. The check
before sending is the user's own verifier on the encoded proof, about a tenth of the time, so we did
not write a faster second one. At low rates a quarter of the time goes to waking and parking threads.
The next things to try are a runtime for each core, and asking only a majority unless it is slow.
