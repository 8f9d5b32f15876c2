# Writing the anchor while the seal commits

## The problem

A root waited for four round trips in turn. At full size the ledger nodes computed for 18% of its time, and over three sites the last three trips were 36 ms of 46.

| In turn | Why |
|---|---|
| The exchange to the leader, and back | |
| The close to a follower, and its result back | No one node's result is signed. |
| The seal to a follower, and back | A published batch is sealed in most logs. |
| The write to the anchor | No rollback gets past it. |

The last two can overlap. But much rests on their order: whatever the anchor has is sealed in every log that may start. The rollback check halts on a header that most logs
lack, freshness counts logged seals, and `restore` replays them.

## The rules

**The slot is one more copy of the seal's entry.** It names a committed entry, as before, and says that the very next one is the seal of its last batch.

1. A leader writes a slot *early* only for a batch of its own term, and only while that batch's seal is the entry right after the committed one. Otherwise it waits for the commit, as before.
2. It writes nothing early behind a slot that names a later term.
3. A batch takes effect once the anchor has it **and** its seal is committed.
4. A leader cancels an earlier term's commands only once a slot names its own term. Any node writes that slot if the leader does not.
5. A leader that finds the anchor's last batch unsealed in its log seals it on the slot's word, with no report. Nobody halts meanwhile.
6. An early slot releases only its own seal, and only on a node that saw that commit in the seal's own term, or that has the signed header. Otherwise the node *holds* the batch
   until a later slot names a commit that covers the seal, and writes that slot if nobody does.
7. A start that writes a marker, and an heir, append the seal from the slot if their log ends just before it. Markers, and the founding slot of a moved anchor, repeat it.
8. `restore` takes the anchor's last batch as sealed in any log that has its close.

Rules 6 and 7 keep the old invariant for all that is released, so the rollback check and freshness are unchanged. To Raft, rule 7 is a message from the old leader that comes late.
An earlier release cancels without rule 4. It halts at any close that this one logs, which is why rule 1 leaves out inherited ones.

## The options

| Option | Outcome |
|---|---|
| The slot is the seal, and the log has none | As quick in a trial. A start can then neither cancel nor finish an unanchored close: either forks, or saves what nobody sent again. |
| Let a released seal be lost, and have every check ask the anchor before it halts | The first plan. **It forks with one old disk:** the seal is lost at a marker, the next leader overwrites the last copy, and the anchor is lost before it seals again. Under the new anchor the batch is cancelled. Before this change, that start would have waited. |
| A start waits for a log that has the seal | Safe, but a power cut just after the slot would then need the old leader's disk. A restart is promised with any majority. |
| A start logs the seal in its marker's term | Its log then outranks entries that others commit meanwhile, so a plain cold start could make sound nodes restart. |
| The early result is void unless its seal commits | No rule about cancels. But after a rollback nobody can tell whether it did. |
| **The slot stands for the seal's own entry** | Chosen. It costs the overlap whenever other entries lie before the seal. Rows of the next batch do that only in a backlog, where slots are shared anyway. |

## The model

`crates/ledger/tests/model/early_slot/` is the anchor's model with closes, fences, seals and cancels as entries of their own. A leader may seal or cancel whatever the rules allow, which
covers every report and every doubt. No rule rests on a node's own result, so a split head differs only in giving no report.

It checks one released chain, one entry for each log id, that every running majority has every released seal, that any log which reaches the last slot gives `restore` all
that is anchored, no halt, and that a leader needs no report to release what is anchored. After a restore, a resumed machine or a lost slot, only the single chain is promised.

| Nodes | Batches | Elections | Besides | States | Every test run |
|--:|--:|--:|---|--:|---|
| 3 | 1 | 1 | A fence | 353,815 | yes |
| 3 | 1 | 2 | A succession | 61,351 | yes |
| 3 | 1 | 1 | An old disk, a marker and a change of voters | 611,827 | yes |
| 3 | 1 | 1 | An old disk, a marker, and an anchor that is moved or lost | 229,055 | yes |
| 3 | 2 | 0 | A restore or a resumed machine | 73,565 | yes |
| 3 | 2 | 1 | The anchor loses its last slot | 696,461 | yes |
| 5 | 1 | 1 | | 135,742 | yes |
| 5 | 1 | 0 | An old disk and a marker | 24,824 | yes |
| 3 | 1 | 2 | An old disk and a marker | 1,386,782 | no |

The longer runs were repeated on the rules as they are after [the review](#what-building-it-showed). They used [a later model](one-round-for-a-root.md#the-model) with claims turned off, which has the same states, and more where machines are resumed.

| Nodes | Batches | Elections | Besides | States |
|--:|--:|--:|---|--:|
| 3 | 2 | 2 | | 2,799,056 |
| 3 | 1 | 1 | An old disk, a restart and two markers | 858,619 |
| 3 | 1 | 1 | An old disk, a marker and two changes of voters | 3,691,562 |
| 3 | 1 | 2 | An old disk, a marker and two new anchors | 6,511,175 |
| 3 | 2 | 1 | Two restores or resumed machines | 17,528,567 |
| 5 | 1 | 2 | | 6,862,095 |
| 5 | 1 | 1 | A succession | 136,066 |
| 5 | 1 | 1 | A change of voters | 2,867,625 |
| 5 | 1 | 1 | An old disk and a marker | 4,700,055 |
| 5 | 1 | 0 | Two old disks and two markers | 325,412 |
| 5 | 2 | 0 | A restore or a resumed machine | 1,734,156 |

**Three runs with five nodes are still due:** a fence, a new anchor, and two old disks with an election. The first two passed before the review, and the last has never been finished.

None broke a promise. The fork of the first plan takes 23 steps, which is past any of these searches, so a test gives the kind of each step.

Each weaker rule breaks a promise:

| Without | What happens |
|---|---|
| 1: entries may lie between the commit and the seal | A start appends the seal where the close was, and one log id names two entries. |
| 2 | The deposed leader's slot lands behind the one that was to shut it out, and the batch is cancelled. |
| 3: the slot alone releases | A running majority lacks a released seal. |
| 4 | The slot lands after the cancel, and the ledger halts. |
| 5: only reports make a seal | The batch waits for reports, and the rollback check of those who would give them waits for the batch. |
| 5: a missing seal halts | The writer itself halts, with no fault at all. |
| 6, for a seal that commits in a later term | A log of a term between lacks it, and inherits. |
| 6, for one that is logged anew | The second seal is released, and an old disk and a marker lose it. |
| 7, for a start or for an heir | A running majority lacks a released seal. With a lost anchor too, two chains are released. |
| 7, for a marker or a move | The next leader finds a batch in the anchor that it cannot seal, and halts. |
| 8 | `restore` asks for a file whose rows are on the disk that it was given. |

It leaves out checkpoints, which `anchor.rs` has, several writes in flight, the limit of two waiting seals, and nodes that get a new anchor one at a time, which `new_anchor.rs` has
for committed seals. The simulator has all of those, and its scenarios in `early_slots.rs` leave the seal with the leader alone.

## What building it showed

- **The first version of rule 6 was wrong, and the model, the scenarios and 600 seeds all passed it.** It held only a seal that was logged anew. A review by a model that had not written it found Raft's own old trap:
  the leader logs the seal alone, another wins a term and logs one entry alone, and the first wins again and commits the seal. The second log reaches the slot's commit without the seal. With one old disk and a lost anchor
  that forks. The model had no way for a leader to win again with its own log, and now has.
- **So nodes differ in what they hold.** One may hold a batch that the leader has released and gone past. It must then accept a next slot with results, allow one more waiting seal, and give up the lead if it cannot write.
  That fix at first failed ten cluster tests: a node that began to hold was never woken for a next slot that it already had.
- **A change of voters waited for a slot that nobody needed.** It asks that the anchor name the newest commit, and an early slot names the entry before. With the anchor away, even the first change stood still,
  and a scenario failed. The slot's own entry now counts, in the model too.
- **A leader that cannot read the anchor would never learn of an early slot.** Its peers tell of slots only after their rollback check, which waits for that seal. So such a node now gives up the lead. This was found by reading.
- **A node shows its newest header to the one whose log it copies,** and that one halts if it lacks the seal. That is wrong for a log which ends just before an early seal, so the header is then left out.
- A slot has all of a seal only for a new batch. A rejection's reason is not in it, so rejections are not written early.

## What it gains

Over three sites a root took [34.4, 33.2 and 35.1 ms](one-round-for-a-root.md#what-it-gains) at `ed6c38ba`. `76499c28` took 45.7 in an earlier trial, and was not run beside it.

On one machine with a folder, `76499c28` and `ed6c38ba` ran in turn, with five nodes and 12 batches a run. From the seal's commit to the anchor took 1.4, 1.2 and 1.2 ms before, and 0.7, 0.4 and 0.4 now.
But the seal came later, so roots took 8.0, 7.4 and 7.6 before, and 7.7, 8.2 and 7.8 now: **no gain there.** Its sync and the folder's now share one disk at one moment, which may be why. Other changes lie between those commits too.

Failover has not been timed. A new leader that missed the last commit now writes one more slot.

The code as it is has passed every scenario with two seeds, and 120 new seeds. Before the review's fix, 659 of 660 seeds passed. In the other, 9310002, the operator's command was interrupted after 30 s, as in [the known ones](runs/seeds.md).
Thousands more are due. Random seeds rarely leave a seal with the leader alone: 5 of 300 did.

The review's history is now the scenario `an_early_slot_outlasts_a_log_of_a_term_between`. With the fix planted out, all 8 seeds failed: in 6 a log led without a saved batch's seal, and in 2 a node halted on that batch's header.
It stops there, short of the second header, which also takes the anchor's loss in the moment before that leader seals again.

## The next step

The close's own round trip is left. [Saving it](one-round-for-a-root.md) was modelled, built and timed, and stays out: the slot must then leave before a majority has the result.

## The first trial

It is [a patch](../experiments/anchor-beside-the-seal.patch), with a smaller model.

### Its design

A slot may end with one batch whose close is committed and whose result a majority has reported, though its seal is not committed. Release still waits for both.
A later leader seals that batch from the slot. It cancels nothing of an earlier term until it has taken a slot itself, and a deposed leader that has seen such a slot writes nothing early.

The model has three terms and two batches, with deposed leaders and late writes. In its 4,876,568 states the log can always follow the anchor. It cannot if the close is uncommitted,
if a leader cancels at once or cancels what it has promised, or if a deposed leader goes on.

### What it gained

- On one machine with a folder, [0.8 ms of 7.1](close-to-root.md). Across sites it should save a round trip, which was not timed.
- A slot can take three batches of a backlog with only two seals logged, so proof servers stay fresh. At 100 ms a write that is a ceiling of 28 batches a second, against 18.7. That was not timed either.
  Without it, 20 a second cannot be met, unless freshness allows a lag of three.

### Why it stayed out

- **A slot no longer names its seal's commit.** A node with an old disk may start on any log that reaches the commit in the last slot. With the third node away, a majority could then run without the seal
  of a *released* batch, until its leader logs that again. A follower that shows the header just then would halt them for good, since `examine` counts on a seal in most logs.
  This was found by reading. The model takes Raft as given, so it has no old disks, and no scenario of the simulator met it.
- Three batches to a slot need `max_unsealed = 6`. `restore` and the rollback check take that setting for how far a witness may trail, and a test of `restore` failed at once.
- A change of members waits for the anchor to know the newest commit, so even the first would need the anchor. One scenario failed for that.

## The testers' scripts on forks

Eleven of them had no verdict, since their set-ups stopped at newer refusals. [A patch](runs/fork-scripts.patch) changes only those set-ups. With it they and their controls are right at `76499c28`, and they are right at `305cc392`. A second model has read it, and found that it changes no verdict's condition. Two set-ups had since stopped again, at the administrator's own folder, and the patch now allows for that.
All eleven and their controls are right at `ed6c38ba`, with the changes to [MinIO's repeats](minios-locks.md). None was seen to fail, since no faulty build was tried.
The simulator's `forks.rs` no longer blames a ledger disk that came after the rollback check, as a check from outside had asked.
