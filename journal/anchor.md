# The anchor

## The problem

A ledger cannot learn from its own disks that they went back. Witnesses made a second header rare, at the price of a cold start that waits for
every relay and proof server and a third of the auditors. Ten known bugs came from that: six ways to fork or forget, and four ways for an absent
machine to stop the roots.

## The rule, and the options

| Question | Chosen | Set aside, and why |
|---|---|---|
| When is a result written? | After its seal commits, and before anybody hears of it. | Written behind: it forks in four steps of the model. It is kept as [a patch](../experiments/anchor-written-behind.patch). |
| What is written? | A slot for each write, created only if absent. | One object under compare-and-swap: MinIO's swap succeeds on a missing key, so an emptied anchor would pass. A restore would also lack the ids and times of batches that only a submitter still has. |
| What is compared? | A hash chain over results. | The slot's bytes: two leaders cut the same results differently, and name different commits. |
| Does a slot hold the header? | Only its hash, id and close time, which are in the log. | The whole header needs the writer's own tree. A split leader with a paused worker takes the batch from a peer, who would be waiting for that leader. |
| Who writes? | The leader, and after 500 ms any node. A leader that is overtaken hands over. | Only the leader: one broken route to the bucket would stop the ledger. Handing over at any failure: the lead would circle through every outage. |
| How is it turned on? | Each seal names the anchor's generation, and earlier releases halt at such an entry. | A log command: it would shift every ticket, and a lost or moved anchor would need a second mechanism. |
| What does a cold start's marker do? | It takes the next slot, and gives out a term 2^20 above all that are known. | Beginning a new log, as a restore does: after a power cut the last anchored rows are only in the log, so they would have to be replayed with no Raft first. |

The last choice made the marker a third way for *one* node to recover, beside the poll and a leader's fresh entry. The node copies the newest log of
any majority, checks that it reaches the commit which the last slot names, and writes a marker. Whatever it voted for or acknowledged and has
forgotten is now in a term that can anchor nothing. So no majority has to start together, and the same rule covers a node that restarts while a site
is already lost. The first plan also dropped every unanchored entry. That is not needed: nobody has heard of them, so they may as well be kept.

The price is that a *committed* entry can now be lost, if it was not anchored and a disk went back. Three things had relied on that never happening.

- A checkpoint could pass an abandoned batch with no result to anchor. It now waits for an empty slot that names the commit.
- Two changes of voters could both be undone, leaving majorities that do not meet. Each change now waits until the one before is anchored.
- A node that knows a lost entry to be committed must not halt for good. Its process ends, and its next start copies the log.

A folder may go back with the disks, so it gets none of this: it only adds the gate and a halt, and the full wait stays.

## The model

`crates/ledger/tests/model/anchor.rs` is Raft on three nodes without messages, with the poll, markers, late writes, checkpoints, changes of voters,
machines that are resumed and a restore. It allows three markers.

| Elections | Results | Dropped batches | Changes of voters | Restarts | Old disks | Disasters | States | Every test run |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 | | | | 1 | | 576,807 | yes |
| 1 | 2 | | | 1 | 1 | | 934,096 | yes |
| 1 | 1 | 1 | | | 1 | | 177,220 | yes |
| 1 | 1 | | 2 | | 1 | | 113,935 | yes |
| 1 | 2 | | | | | 2 | 818,950 | yes |
| 1 | 2 | | 2 | | 1 | | 1,673,048 | no |
| 1 | 1 | 1 | 2 | | 1 | | 3,269,547 | no |
| 2 | 3 | | | | 1 | | 5,222,083 | no |
| 3 | 1 | 2 | | | 1 | | 62,741,653 | no |

None broke a promise. With disasters, only the single chain is promised. Each weaker rule breaks one:

| Rule | Breaks |
|---|---|
| Written behind; a restore that only reads | Two chains are released. |
| A start that only reads; a start on any log; an ended term that still writes | Anchored rows are in no log. |
| A marker that keeps the term | One log id names two entries. |
| A fenced node that halts | A halt with one old disk. |
| A checkpoint that does not wait | The newest log contradicts it. |
| Voters that change without waiting; a slot that names its result's entry, and not a commit of the writer's term | A running majority lacks a released result. |

`restore`'s call for a leader is in it too, with one election, one result, one dropped batch and one old disk. Only a leader that was elected after the call answers it, and such
a leader always does. That fails if the call keeps the term or asks nothing, or if [a start's marker drops it](bugs/starts-marker-hides-a-call-for-a-leader.md), as the code did.

The table's last two took 4.3 and 4.8 million states to find, so their test is run by hand.
The model leaves out five voters, learners, the archive and the rollback check, which [the simulator](simulation.md) has.

## After a lost anchor

A leader makes no third seal while two wait for the anchor. So of the seals for a lost anchor only a log's last two can be unanchored, and only they wait for the new one.

| Option | Outcome |
|---|---|
| Every old seal passes | It was the first rule, and [forked](bugs/waiting-batch-is-saved-in-no-anchor.md). |
| Every old seal waits | A node reads no further than three waiting seals, so one that is behind never gets to write. |
| Only the leader writes them | Its checkpoint may be past them, and its followers would then wait for the next command, which needs their results. |
| The write awaits the rollback check | The check may need those batches, to hold a witness's header against. |
| A slot of a new kind | As plain results they need no new format, and `restore` finds each one's id and time. |
| **Any node that has yet to apply them writes them as plain results** | Chosen. The others go by positions, since they may be before, among or past those results. |

`crates/ledger/tests/model/new_anchor.rs` takes Raft as given, which leaves room for five voters. They get the new anchor one at a time, from any checkpoint, a node with the
lost one may still lead, and every disk may then go back, and return. With three seals it has 806,480 states. It breaks a promise if old seals pass, if all wait, if a node cannot be past
a slot's results, or if [the store is no witness](bugs/new-anchor-ignores-the-stores-headers.md). What only the lost anchor knew, and the store lacks, still rests on the other witnesses.

## The price

```sh
MINIO=/path/to/minio SECONDS_EACH=30 FAULTS_EACH=5 bench/cluster/anchor.sh target/release/rootbook folder 0 30 100
```

`2124f31e`, which has no anchor, and `174e32ba` ran in turn, three times each, on one AMD EPYC virtual machine of 32 cores without AVX-512. Three ledger nodes had 6 cores each.
MinIO 2025-01-20 had two, and no TLS. All shared one disk. `far_link.py` added the delay to every packet's round trip.

- **Close to root** is over 60 streamed batches of 50,000 skewed rows, at 20 million entries, with 5,000 checked proofs a second. Of so few, the p99 is the worst.
- **The wait** is the leader's median for `anchored`, less that for `sealed`.
- **Draining** is 61 whole batches that are due at once, over the time of the last.
- **Failover** is from the fault to the root of a one-row batch that closes just then, five times a run, with nodes 3 ms apart.

Each cell has the three runs in order. Times are in ms, as median / worst. No answer was wrong, and no streamed root late.

| Anchor | Close to root | The wait | Batches drained a second | Kill | Pause |
|---|---|---|---|---|---|
| None | 8.3 / 25; 16.1 / 126; 9.9 / 18 | | 36; 44; 45 | 31 / 37; 32 / 34; 34 / 34 | 159 / 164; 161 / 163; 162 / 164 |
| A folder | 18.6 / 38; 14.8 / 21; 12.6 / 18 | 2.0; 1.6; 1.4 | 21; 38; 47 | 40 / 42; 37 / 40; 33 / 34 | 157 / 168; 159 / 160; 159 / 162 |
| MinIO nearby | 23.7 / 46; 20.2 / 394; 13.9 / 24 | 8.1; 5.9; 4.9 | 35; 37; 47 | 43 / 43; 39 / 43; 39 / 40 | 170 / 178; 168 / 171; 164 / 167 |
| 30 ms away | 46.5 / 79; 44.3 / 67; 46.5 / 52 | 36; 35; 36 | 36; 35; 24 | 76 / 79; 78 / 86; 69 / 70 | 196 / 227; 208 / 232; 196 / 229 |
| 100 ms away | 121.5 / 136; 117.2 / 135; 120.2 / 144 | 108; 106; 107 | 16.3; 15.3; 17.1 | 144 / 243; 143 / 248; 141 / 240 | 268 / 376; 369 / 376; 262 / 361 |

The host was shared. The cores waited for it 236, 47 and 5 s in the anchor's three runs of 510 s, and 1, 25 and 1 s in the others' 80 s. So the third is the fairest pair.
The root of 394 ms is unexplained, as is that of 126 with no anchor.

- **A root costs one round trip,** and 5 to 8 ms of MinIO's.
- **A backlog at 100 ms misses its target of 20 a second, and cannot meet it.** More than 10 a second shows that slots take two batches. But only two seals may wait for the anchor,
  so the ceiling is two in 107 ms, or 18.7. A third would make proof servers stale, since freshness counts logged seals.
- **A new leader's first write sometimes takes two round trips:** at 100 ms the worst failover of every run is that much above the usual one. The likely cause, from the code:
  a slot that a peer told of comes without its object's mark, so `LinkedSlots::claim` reads before it writes, unless the node's watch has read that very slot. The watch runs every 2 s,
  and this test idles nearly that long before a fault. Under load, expect two as a rule.

### Written behind

The first runs of [the patch](../experiments/anchor-written-behind.patch) are void. It had lost a line in being brought up to `174e32ba`, and left what it had released out of its slots.
Three of the six ended with an error, and the generator's checks failed the other three.

The mended patch ran alone, on another machine, for 20 streamed batches a run and with no faults. That machine was slow and uneven: a build took 674 s against 171, and `sealed` came
after 18 to 21 ms in all runs but the first, against 5 to 8. So only the wait can be compared with the table above. No answer was wrong.

| Anchor | Close to root | The wait | Batches drained a second |
|---|---|---|---|
| A folder | 8.6 / 55; 42.8 / 171; 42.2 / 59 | 0.1; 0; 0 | 16; 16; 20 |
| 100 ms away | 50.3 / 173; 40.0 / 67; 36.1 / 66 | 0; 0; 0 | 12; 17; cut off by the run's time limit |

Writing behind saves the whole wait, at any distance. It stays out because it forks.

## Wrong guesses

- The first model let several writes fly at once, and released and checkpointed in steps of their own. It ran out of 30 GB. Only one write can land, and acting at
  once is the worst case, so neither needs a choice. That saved less than expected, and it was a depth-first search with smaller budgets that made it fit.
- The model's first failure of the whole rule was a lone voter with an old disk, which nothing can survive. It is now left out.
- After a rollback with a folder, two nodes halted and the third only said that it had no leader. Showing that no log has more takes a leader. It now waits, and names the anchor.
- Recovery first asked the anchor before any checkpoint had been read, so it would have taken a cleanly shortened anchor for a whole one. It now hands over its checkpoint first.
- A review found that a folder passed its claim to know every batch on to the bucket that it moved to. If the folder had gone back, that gave a second header, which a test then showed.
  Only a writer that has passed the rollback check now makes that claim for a new anchor.
- With a bucket, `restore` first asked for nobody's word. Silent ledger nodes can sign nothing, but a majority of them would keep a proof server fresh for ever.
- Each marker adds 2^20 terms, so terms outran the milliseconds that a restored log's term was taken from. That term is now 2,048 times as high.
- `restore` read every slot since the backup, twice. The newest header's hash fixes all before it, so the last few hundred are enough.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### The anchor

A ledger cannot tell from its own disks that they were put back. So something outside holds every result first: a chain of numbered slots in a bucket, a folder or etcd, each of which can be taken only once. Only [etcd](anchor-in-etcd.md) drops old ones, which then read as unknown and never as free.

1. **Nothing is released before it is anchored.** No node signs, feeds or answers on a result until it has seen a slot whose hash chain ends in that very result. A peer's word about a slot is enough.
   A ledger that was put back finds its next slot taken, and halts. At most two sealed results wait, so a proof server that counts seals stays fresh.
2. **A slot names a committed entry.** Any log that reaches that entry has the rows of everything anchored. An *early* slot also stands for the next entry, which is its last batch's seal.
   A node that goes on from a marker appends that seal if it lacks it. A seal that a later leader logs anew, or is the first to commit, takes effect only once a later slot covers it. So no marker loses the seal of anything released.
3. **A start's marker ends every earlier term.** A node that cannot hear all of its peers copies the newest log of a majority, and waits unless that reaches the last slot's entry. Its marker then takes the next slot, which stops any late write, and gives out a far higher term.
   An entry that was committed and not anchored may be lost that way. So checkpoints and changes of voters wait for the anchor too, and a node that holds such an entry restarts and rejoins.
4. **A restore's marker ends the old log.** The new one has exactly the batches before it.
5. **A succession's marker gives up a lost majority.** It names the new members and an *heir*, whose log must have all that is anchored. A node that it removes halts there. [The journal](lost-majority.md) has the argument.
6. **An anchor has an identity.** `node.toml` has its nonce, checkpoints have their slot, and each slot names the bucket and the time of its founding. One that is empty, shortened, damaged or copied is unknown, and roots wait.
7. **A new anchor takes over what is unfinished.** Its first results are the log's last two seals, which may have waited for the lost one. Its first slot carries the ids and times of a moved anchor's unstored batches, for `restore`.
8. **Freshness needs a lease.** A node vouches for the newest batch only within 10 s of its own read of the anchor's end, or of a peer's that it then asks. `restore` outwaits that, since the old nodes and the new share no majority.
   A resumed machine resumes its lease, so with a bucket or etcd, one of the nodes that are counted also looks at that end after each question, and only that one needs a lease.
   It is the leader, unless that is silent. It keeps off the slot that it is writing, and [five nodes together](one-look-for-a-round.md) make under 200 such reads a second.

A folder falls short of the sixth rule, which is [a known issue](../docs/known-issues.md#forks): its files' birth times show a copy, but not a snapshot of the disk. So it stands in for no silent node, and writes no marker at a start. Witnesses are the second defence for every anchor.
