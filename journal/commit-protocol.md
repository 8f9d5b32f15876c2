# The commit protocol

A batch must be published within 50 ms of its close, by a majority that has both stored it and computed the
same header, and "rejected" must be safe to act on. These are the choices made on the way.

## What goes in the log

| Option | For | Against |
|---|---|---|
| The leader computes, then logs the delta and header | One round; followers need no secret | Followers start only when the leader is done, so checking doubles the largest cost. Not checking publishes one machine's flipped bit. |
| Log the request, and every node computes after the commit | Plain Raft | Replication, sync and hashing run one after another, and nothing compares the results before they are signed. |
| **Log the request, compute at once, log a seal** | Hashing overlaps replication and the sync | A second commit, and versions that may have to be thrown away. |

The first two were set aside by reasoning, not built. The third costs little: in one run of `bench cluster` on
a quiet machine without AVX-512 (20M entries, 50,000 rows, 8 threads a node, loopback), the medians after the
request's first byte were received 1.0 ms,
logged 1.7, tagged 6.3, netted 10.7, computed 51, agreed 54, sealed 56. So agreeing and sealing took 5 ms, and
the tree, before it was tuned, took 40. When 35 nodes shared one disk and all began to fold, the seal's sync
alone took 175 ms: the log's disk must not be a busy one.

The leader does not wait for the request's own commit before it proposes the seal. The seal comes later in the
same log, so its commit implies the request's.

## Every verdict is sealed, not only roots

If rejections skipped agreement, a leader with a damaged balance could report an overdraft while the others
applied the batch and built the next on it. So a submit, a fence and a change of key are all *motions* with a
*verdict*, and there is one path for all three. It also settles a race at no cost: a fence is judged after
every request before it in the log, and sealed after them, so `outcome` never has to wait specially.

The seal carries the whole verdict, and the leader seals the majority's even when its own differs. Two things
follow. A wrong leader halts by the same line of code as a wrong follower. And the state beside the tree (last
id, fences, next key) follows from the seals alone, so a node whose restore lands *past* its checkpoint just
reads on through the log without computing. A snapshot is then a few hundred bytes, and the tree travels the
way a proof server's does.

An uncommitted entry can be truncated, and so can the new term's first entry that voided it, which brings it
back. Undoing each case by hand looked error-prone. The docket only keeps marks, and the stack of unpublished
versions is cut back to the part that still matches it.

At first one task judged and published in turn, so in a backlog a root could wait for the next batch's hashing.
It now [publishes meanwhile](commit-latency.md).

## Making "rejected" final

The enemy is a request that arrives late: a copy from before a reconnect, or the retry of a `submit` that is
still running in another process.

| Option | Why not |
|---|---|
| A deadline in each request | Rests on clocks. |
| Remember each dead attempt's random id | A fence cannot name an attempt that it has not seen. |
| Burn the id | The same id must be allowed after a rejection. |
| One fence for all ids | Asking about an old batch would reject the one in flight. |
| A ticket cached by the client | A submit that meets a fence cannot tell whether it began before it, so the first submit after any `outcome` would be rejected. |

Chosen: each submit first takes a *ticket*, the index of the newest sealed motion, and keeps it for all its
retries. Every rejection raises a fence on its id at its own index, and no older ticket passes. It costs one
small round trip, which also finds the leader before a megabyte is uploaded. A request stopped by a fence
raises none, or a late copy could end the fresh submit. Past 1,024 fences the oldest is widened to all ids,
so the state is bounded.

One gap is inherent. A submit that has never reached the ledger looks exactly like one that starts later.
The leader tells each submit how long ago it fenced that id, and the submit compares that with how long it has
been waiting. This uses stopwatches, but only to reject more.

The first version of that had two holes, which were taken for harmless. Only the leader that answered `outcome`
kept the time, and a doubt about which came first was settled in the submit's favour. Once the simulator asked
`outcome` while submits were still running, 1 seed in 500 saved a batch that had been called rejected. Now every
node notes when a fence takes effect, a fence from a checkpoint counts as brand new, and a doubt rejects.
`outcome` waits one round trip before it returns, so that an immediate fresh submit is not in doubt.

### Dating a fence

Erring low made [fresh submits `fenced`](outside-check.md#what-it-found) after a change of leader. There were four causes, and a
test for each fails without its fix:

| Cause | Now |
|---|---|
| A plain rejection's fence had no time, so it was dated by the node's start, as if `outcome` had raised it. | A fence records whether `outcome` was asked. Only then has it an age. |
| A node dated a fence when it saw the seal committed, which after a restart or a lost message is long after the answer. | It dates it when it reads the motion. That is after the question, and on a majority before the answer. A leader of a later term takes the earliest date that any peer has. |
| Only 256 dates were kept, and losing one made the fence look new. | Dates go by log index, twice as many as there can be fences. |
| A deposed leader could give a ticket older than a rejection that another process had got from its successor. | It first asks a majority, unless one has answered a heartbeat within the election time-out. |

No verdict changed, so a rolling upgrade agrees throughout. A checkpoint that lacks the new fields is read as if everything was asked.

Logging the fence's wall time would survive a restart of every node, but a clock that steps ahead would then let an ended submit
through. So one case stays: `outcome` was asked for that id, and every node that saw it restarts while the next submit waits.
Saving the machine's uptime with the fence would cover a restart of the processes but not of the machines, and would rest "rejected is final" on
the uptime of a copied or resumed machine. A second try works, so it was left. Asking a majority for every ticket would have cost each batch a round trip.

## Whether the tests bite

Four bugs were planted in turn. Sealing the first verdict heard failed 3 tests, ignoring fences 8, and keeping
voided versions 3. Checkpointing ahead of the archive failed none, because an archive in memory is never behind.
A test with every archive stuck now catches it.

## Bugs that tests found

- **Saved after "rejected".** That comparison first used the time at which the question was *sent*. A question
  held up in the network, across an `outcome`, came back with a ticket from after the fence. Using the time of
  the answer would reject honest fresh submits, so in the doubtful case the client now asks again.
- **"Rejected" for a saved id.** The client turned a full disk's refusal into "rejected" whenever it had sent
  nothing itself. The simulator sent a saved id again on a full disk. The first fix answered "unknown", and
  the simulator refused that too. Now the client never rejects by itself: it commits a fence first. And a
  leader with no room compares a repeat's rows without logging them. The client got shorter.
- **A destroyed key halted a node.** After a change of key, a node that restarted without the old one had to
  sign the handover again while replaying its log. The test failed in about a third of runs, whenever no
  checkpoint had come between. A node now takes that signature from its archive or a peer's.
- **One I/O error cost a voter until somebody came.** A failed sync was treated as a halt, and such a node
  answers no roll call, so the others could not restart either. Halting is now for contradictions alone, and a
  failed disk ends the process.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### The commit

Work is [kept away from the close](close-to-root.md). An open batch's rows share a sync for up to 20 ms, and each slice keeps its deltas encoded as they come. The cache, the store and compaction wait a moment after a root before they write.
The lead [moves](../docs/operator.md#several-sites) to the node from which these trips are shortest.

The argument rests on Raft, which never loses or changes a committed entry while most disks are sound. It covers faulty nodes. Every ledger node has the signing key, so catching a dishonest one falls to the auditors.

**A batch number has one header.** A node signs only a header whose hash is in a committed seal. Only a command's first seal counts, seals go in the order of their commands, and every node reads the same committed log.

**A wrong root takes a wrong majority.** A result is a function of the log up to its command, and an entry's term and index fix that log. So results for one position can be compared across terms.
The leader seals only what most voters report, and a node whose own result differs halts. A split node reports only when all of its workers have answered from the same batch.

**What is saved is durable.** The seal follows the rows and the close in the log, so its commit means that a majority has synced all three.

**A batch is the whole of one submit.** Every entry of rows names its submit, and the close has their count and digest. If those do not match, nothing applies and the client retries.

**"Rejected" is final.** A submit takes one ticket when it begins, and every attempt's close quotes it. A rejection is answered only once its fence is sealed, and the fence stops every close with an older ticket.
A close that is earlier in the log is decided first. A submit whose ticket comes after the fence compares its own age with the fence's, in `client/src/submit/ticket.rs`, and is unknown if they cannot tell.

**A new leader changes no result.** It has every committed entry, and seals the commands that it inherits, with the one exception below. A close that it lacks can never be committed.

**Majorities always meet.** The log says who votes, and the roster only who may connect. The leader changes one voter at a time, and only once the last change and an entry of its own term are committed.

**An old disk has no say.** At each start, a node learns from its peers how far the log reaches and copies that much before it votes. It reports no result until it passes [the rollback check](../docs/guarantees.md#when-the-anchor-goes-back-too).
An old disk may also hold a close whose batch number later went to other rows, so a leader cancels any unsealed command that was in its log when its process started.
If most nodes restart while another stays up, every command of the term that it had reached is cancelled too, and that term ends.

**An anchored batch is never cancelled.** Its slot may have been [written beside its seal](anchor-beside-the-seal.md), by a leader that then died with the only log that had the seal.
So a leader cancels an earlier term's commands only once a slot names its own term, after which the old leader writes nothing early. If it finds the batch in the anchor instead, it seals that on the slot's word.
