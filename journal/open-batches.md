# Open batches

The models came first, and the sections up to "What was built" are as they were written then. Times and the gain of each change are in
[commit-latency.md](commit-latency.md), [steps.md](steps.md), [submitting.md](submitting.md), [row-bytes.md](row-bytes.md) and [failover.md](failover.md).

## The problem

An exchange makes its changes all through the 500 ms, and the ledger takes none until the close. The plan is to log an *open*, then the *rows*
as they come, then a *close*. Two things in that plan were argued and not checked:

1. Whether "rejected" stays final when a batch is several entries, of which only the close has a ticket.
2. Whether the seal can go. The close would carry the leader's result, and a node would act once the close is committed and a majority has
   computed the same: four one-way trips after the close, where the seal takes six.

## The models

`crates/ledger/tests/model` has one for each, in `stateright`. They take Raft and the roll call as given: one log, of which a new leader may cut off
what is not committed, and a restarted node gets back all that is. A message that was sent stays sent. They were kept apart since neither reads the
other's state.

| Model | Rule | Bounds | States | Promises broken |
|---|---|---|---|---|
| Requests | As planned | Two submits of one id, two entries of rows, `outcome` asked twice, any number of elections, time-outs and repeats | 90,949 | 0 |
| Agreement | Seal | 3 nodes: 2 go wrong, 3 restarts on any disk, 2 elections | 305,786 | 0 |
| | | 5 nodes: 3, 1, 1 | 481,195 | 0 |
| | No seal, **with a logged doubt** | 3 nodes, as above | 511,853 | 0 |
| | | 5 nodes, as above | 1,910,615 | 0 |

They leave out a second batch behind the first, and so the rules that no close is logged before the last is decided, and that freshness counts the
logged batch number. They also give a submit a perfect stopwatch for the age of a fence.

## The planned rule for dropping the seal has a hole

The plan: only a logged correction changes the close's result, after a majority has promised never to confirm it, and a node that has restarted since
the close cannot promise. That covers a node that forgets that it *confirmed*. It does not cover one that forgets that it *promised*:

1. The leader is right, and confirms its close. Both followers compute something else, and promise.
2. The correction commits, and one node signs it.
3. A follower comes back on an old disk. Its rebuilt tree is right, and it confirms the close before it has read the correction.
4. The close is committed and has two confirmations, so somebody signs that too.

That takes two wrong nodes of three, which may publish a wrong root under any rule. But with a seal it can never give *two* headers, and the
promises exist only to keep that: with a minority wrong, a majority that differs from the leader is proof enough.

Forbidding a restarted node to confirm would leave a batch undecided after any power cut at a close. So the promise has to live where the roll call
gives it back, which is the log. The leader logs a **doubt** once a majority has reported another result. A node that holds the doubt never confirms. It
promises once the doubt is committed, if it has not confirmed and has not restarted since the close. That costs one more commit, and only after a
wrong leader.

A close is then left undecided only by a restart together with a wrong leader or a wrong majority, which the model also checks. The seal has no such
state.

## Each weaker rule

| Rule | Steps | The run that breaks it |
|---|---|---|
| Act on the leader's word | 6 | A wrong leader's root is published. |
| Act on a majority's confirmations before the commit | 12 | The next leader lacks the close, and the batch is called rejected. |
| A new leader voids an undecided close, as it voids an unsealed batch today | 12 | Somebody had already signed it. |
| Correct on a majority's reports, with no promises | 16 | Two nodes confirm, and later report another result. |
| Promise beside the log, as planned | 20 | Above. |
| Promise before the doubt commits | 23 | An election cuts the doubt off, and the promises still count. |
| Promise after a restart, if the disk notes no confirmation | 23 | An old disk has lost the note. |
| No ticket: a fence only aborts the open batch | 13 | The open, the rows and the close all arrive after the fence. |
| The submit does not ask how old the fence is | 13 | Its ticket is answered after `outcome`. |
| The ticket is taken again for the close | 14 | The new one is later than the fence. |
| An abandoned batch is called rejected | 14 | A late copy of the open starts it again. |
| `outcome` answers before its fence commits | 13 | An election cuts the fence off. |
| A fence leaves the batch open | 6 | Nothing wrong is saved, but it blocks the next submit. |
| The close has no count and digest | 6 | A batch with no rows is saved. |

## What the builder should know

An open has no ticket, so a late copy of one can open a batch that nobody will close, even after a fence. That saves nothing, but it holds up
the next submit until the time-out. The model allows it, and says nothing of how long that may be.

## What was built, and where it left the plan

| The plan | Built | Why |
|---|---|---|
| An *open* entry, then rows, then a close | One kind of entry. Row 0 opens a batch, and the close rides with the last rows. | An entry that carries nothing costs a sync, and a separate close would be a second entry on the clock. A small whole batch is one entry. |
| One batch takes rows, and the next waits for its close or a time-out | Whoever is ready to close goes first, and the open batch is dropped. Its request still has its rows, and logs them whole at its own close. | This removes the wait that the model left open. A stalled or late writer holds up nobody, and no rows are logged more than twice. The time-out now only frees memory. |
| A new leader voids what has no seal, as in 0.3.0 | It seals the closes that it inherits, from reports that it already holds. | Voiding means sending the batch again, and a failover then costs an upload. Every node hears every report for this reason. |
| Tasks and watches around one node | A state machine that is handed events (`machine/`), a pure `Sequencer` for the leader's end of the log, and a driver. | Both can be tested with no runtime. |

### A hole that sealing inherited closes opened

The models have one log, and so no disk that holds a close which *lost*. With most disks old, a leader can start with a close that was cut off long
ago, whose batch number has since gone to other rows. 0.3.0 voided it with the new term. Sealing it would sign a second header for that number before the
exchange could show the first. So a leader now seals no command that was in its log when its process started, and logs `cancel`. A failover
between running nodes keeps the fast path, and a cold start costs one upload.

The wrong guess was that "a close is in a committed log, so it is safe to finish". That is true of Raft, and not of a majority of old disks, which is
outside Raft's model and inside ours.

## Four trips or six

Both forms ran on separate machines. The four-trip form is `experiments/four-trips.patch`. It is simpler than the modelled one: the leader logs its result as a
*claim* while the others compute, and answers once the claim is committed and a majority has reported the same. The seal still follows, for everybody else.

| Series, on separate machines | Paired runs | Four trips faster in | Gain at the median |
|---|---|---|---|
| First. Its lines were lost with its machines, and only this summary was kept. | 8 | 6 | -0.5 to 1.9 ms, mean 0.8 |
| Second, with [every run](commit-latency.md) | 9 | 8 | -0.1 to 3.6 ms, mean 1.8 of about 13 |

After the first series we called the gain noise. That was wrong: it is real, and somewhat under one round trip of 2.3 ms. The script in the design had promised 4 to 5 ms.
A claim can only leave once the leader has its own result, so it is a second round trip that overlaps the first, and not none.

**The seal stays all the same, and that is a trade.** For 1 to 2 ms of a 500 ms interval, the claim brings:

- A state that the seal does not have. If a leader computes wrongly and then restarts, nobody can tell whether it published its claim, and the ledger stops for an
  operator. With the seal, one wrong node is outvoted whatever else it does, as in 0.3.0.
- A second kind of entry that means "may be published", which freshness, `restore`, the check of contradicting headers and a tree restored past its log must each know of.
- Three rules that came later and that its model lacks: the `cancel` above, heads that get their deltas after the result, and changes of members.

It is the largest gain that is known and not taken. Whoever takes it should extend the model with those three first.
