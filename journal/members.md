# Changing the members

## The problem

The voters were fixed at `init`, and every other change of members ended with copying `roster.toml` to each machine. Raft knows how to change
voters. But Rootbook counts "most ledger nodes" in nine places, from three different lists, and two of those lists can be old without anybody knowing.

| Count | It went by | What a change would have done |
|---|---|---|
| Votes, commits | The checkpoint's list | Nothing: it could not change. |
| Whom elections, hand-overs and links involve | The same | Chosen a node that has no vote. |
| The roll call | The node's own disk | An old disk asks the founders, and misses what newer nodes hold. Or it waits for ever for nodes that are gone. |
| Results before a seal | The list at the start | Sealed on two of five. |
| Clocks | The same | A median of the wrong clocks. |
| Peers that vouch after a start | The log's count of the roster's nodes | Mixed two lists. |
| Witnesses, `restore` | The roster, all of it | Nothing, since no majority is counted. |
| Freshness, and the newest batch | The asker's roster | With five voters, two founders call an old root fresh. |
| `can-stop` | The roster | Counted a learner, unless that is never `ready`. |

[The rule](../docs/operator.md#change-the-members) is that the log is the only list, and that anybody who holds another must say which.

## Choices

| Question | Chosen | Set aside |
|---|---|---|
| How voters change | One at a time, by openraft's `append_membership`, which waits for the leader's own first commit. | Joint consensus: every count above would need two lists, for no change that an operator asks for. |
| Who drives | The leader, from the log and its roster. The command only marks a node as leaving. | The command: it cannot wait hours for a tree to be copied. The roster as the wanted state: a leader with an old roster would undo a change. |
| When a node is admitted | When it first answers. | At `ledger add`: every roll call would then wait for a machine that may not exist yet. |
| Which goes first in a removal | The seat, and then the roster. A `Removed` seat keeps the leader from admitting the node again meanwhile. | The roster first: two voters could never become one, and a power cut between the two would leave a roll call waiting for a node that nobody may dial. |
| Raft ids | A hash of the name. No vote was ever stored, so 0.3.0's positions are on no disk. | A table of ids, which would have to outlive every member. |
| Freshness | The question names the nodes counted. A node with other voters makes a ReadIndex first. | Epochs in the answer: 0.3.0 reads 8 bytes and nothing else. Waiting until every proof server has the roster: one that is cut off would block changes, and is the very one that is wrong. A ReadIndex always: a trip more for every round, and `stale` during each election. |
| A ReadIndex answer counting alone | No: a majority is still needed. | It would rest on a leader that no witness has vouched for. |

## The model

`crates/consensus/tests/members_model.rs`. A roll call is one step there, since `model.rs` has its rounds; the two are not checked together. In each state, every
possible roster is tried as a proof server's. Besides that, no commit may be lost and no term may have two leaders.

| Voters + learners, of nodes | Terms | Changes | Old disks | States | Breaches | In CI |
|---|---|---|---|---|---|---|
| 3, of 4 | 2 | 3 | 1 | 1,589,453 | 0 | yes |
| 4, of 4 | 2 | 2 | 1 | 295,455 | 0 | yes |
| 4, of 4 | 3 | 2 | 0 | 441,027 | 0 | yes |
| 3 + 2, of 5 | 1 | 4 | 0 | 255,660 | 0 | yes |
| 3 + 2, of 5 | 1 | 3 | 1 | 903,438 | 0 | yes |
| 5, of 5 | 1 | 2 | 2 | 389,816 | 0 | yes |
| 3 + 1, of 4 | 3 | 2 | 1 | 4,980,210 | 0 | no |
| 3 + 2, of 5 | 2 | 2 | 1 | 5,174,724 | 0 | no |
| 4, of 4 | 3 | 2 | 1 | 6,109,815 | 0 | no |
| 3, of 4 | 2 | 3 | 2, in turn | 11,180,372 | 0 | no |

| Weaker rule | Steps | The shortest breach |
|---|---|---|
| The roll call asks the members on the node's own disk | 8 | The leader goes back to genesis, and asks only founders. The newcomer that holds the commit is not asked. |
| It asks only voters | 11 | A learner by the newest log that is heard has won an election already. |
| A voter leaves the roll call with its vote | 8 | It campaigns, and the node that forgot voting for it helps the old leader too. |
| A change before the last is committed | 9 | The same, since retiring then takes no commit. |
| A change before the leader's own first commit | 10 | Two leaders each drop another node, and commit on majorities that do not meet. |
| A node answers any proof server | 5 | The roster lists two learners, which with one founder are a majority that lacks the commit. |
| It answers one whose roster has all its voters | 5 | The same. |

The model leaves out snapshots, and the `Leaving` mark, which changes no count.

**Wrong guesses.**

- A learner that is removed was to pass through `Retired` too, in case a rival entry gave it a vote. The model needs no such step: a leader commits an entry of its own
  before any change, which ends every earlier rival.
- The first model caught neither `NoRetirement` nor `ChangeFirst`. Its roll call kept every answer that it had happened to get, where the code needs only the newest
  log's members, and its leaders never stepped down by themselves. Both faults were in the model's favour, and only the weaker rules showed them.

## Moves

`move` gives a name a second machine, and majorities count names. So the old machine must be left in no majority: at most half of the voters may be unaware of the move.
The old machine counts if it takes the roster, since it then stops. So does a stopped node whose own folder is the one here. Otherwise it takes `--gone`.
The voters are a leader's. With no leader, the rule must hold both for the roster and for the newest log in reach.

`crates/raft/tests/moves_model.rs` tries every series of cuts, moves with and without data, and recoveries, with one more machine emptied.
It has two moves among up to three nodes (43,640 states), and one among four or five.

| Rule | Two majorities that share no machine |
|---|---|
| Ours | None |
| Any server is enough | With three nodes and with five |
| An empty disk counts itself as it recovers | A node that knew of the move is set up again from its first folder, beside the old machine. |

The last row is why a bare majority with one empty disk does not start. That node cannot tell two histories apart: in one its silent peers are down, and in the other one of them has gone on with a moved machine, in a lull.
The anchor would have to record each move to tell them apart. `restore` goes on in both, and safely.

What is left: a whole machine that is put back to before the move, beside an old machine that was never wiped, forgets in the same way, and does count itself.
And the model lets each side of a cut share its rosters, which takes about a second.

**Wrong guess.** A node whose `data/` is in the cluster folder was first counted, as for other changes. But `init` leaves one there for a node that runs from a copy, so its port must be free too.

## Under faults

| Test | Ran | Found |
|---|---|---|
| `--test cluster` of the log, mixed faults while members change | 40 seeds, with 2 to 11 removals each | Nothing. |
| The simulator, `--members` | Seeds 0 to 599 as faults were mended, and then 600 to 1,199 with no failure; 60 with `--workers` | Two faults in the product, below. Three in its own operator, who went by a roster that had been put back, or aimed at a leader that had left. |
| `torture --members` | Seeds 1 to 4 for 60 s, with 25 changes | Nothing. |
| The commands, with kills | 8 rounds of add and remove, with the command and then the newcomer, the leader or all ledger nodes killed after 0 to 700 ms | Nothing. |
| Planted: a checkpoint keeps the old members | | Caught by `torture` on both seeds tried, and by 34 of the simulator's first 60. |
| Planted: a node answers any roster at once | | Caught by the test with a proof server that counts the founders. |

- Every change of members copies the exchange's `ca.pem` over all the others. Cut short at that moment, it left no member able to make a call. It must now verify the roster.
- A fifth relay reads another relay, and so stays `ready` with no ledger. `restore` took that for a ledger that still runs, for ever.

The first 60 seeds passed without one change: the search did not pass `--members` on to its runs. The list of branches never reached showed it. [A review](review-findings.md) found more.

## On separate machines

One run of 340 s, on eight virtual machines of 4 cores: 20 million entries, 50,000 streamed changes every 500 ms, 20,000 proofs a second from two servers, and three auditors.
Three times, two ledger nodes and a relay were added, and then a relay and the two oldest ledger nodes removed. Five of those six were leading. Relays shared the proof servers' machines.

| | |
|---|---|
| Batches, late roots, batches sent again | 680, **0**, 0 |
| Close to root: median, p99, worst | 21, 45, 61 ms |
| Proofs, wrong, stale | 6,792,911, 0, 0 |
| `ledger add` until `ready` | 15, 18, 33, 32, 44 and 28 s, of which 3 before the node was started |
| `relay add` until `ready` | 4 to 5 s, with the same 3 |
| `ledger remove` | 0.5 to 0.9 s |
| `relay remove` | 0.3, 3.8 and 8.3 s |
| **Proof p99, worst** | **2.6 s, 3.2 s**, and 7,089 proofs whose root left the window meanwhile |

The miss is in proofs. A second's p99 was mostly 25 to 50 ms, but in the second and third rounds the servers answered 15,000 to 20,000 a second while learners were listed, and caught up once those voted.
The roster then differs from the voters, so every round of questions took a ReadIndex, from a leader that was also feeding the learner. That is the likely cause, and was not isolated.
I had taken the state for brief, and it lasts as long as a tree takes to copy. The model shows that a majority of any list is safe, so the answer now names the voters, and a
proof server counts those. A test shows that it does. **The run has not been repeated since**, and proof servers of 0.3.0 pay that cost at all times.

## Rosters

| Question | Chosen | Set aside |
|---|---|---|
| Where the signature goes | A comment on the first line. One file stays one atomic write, and 0.3.0 reads it. | A field, which 0.3.0 refuses. A second file, which can be out of step. |
| Who signs | The authority, under a prefix that no certificate has. Every folder of 0.3.0 has `ca.pem` already. | A new key, which would have to be copied by hand once. The ledger's key, which is on five machines. The exchange's, which `restore` replaces. The price is that `ca-key.pem` is worth more to a thief. |
| Which roster wins | One that names the receiver's among its ancestors: [see below](#old-copies). | The highest number. |
| Numbers | The clock, and at least one more than the last. They only serve to ask for a later edition. | A plain count, by which two copies of the folder give two editions one number. |
| How it travels | A push to those who listen, and a question a second from everybody. | In the log: followers do not read it, and a restore has no log. |
| Who may offer one | Members only. `restore` keeps the exchange's old key to do so. | Strangers too, which would let any node catch up, and open a port to anybody. |

Two faults came up in the tests. Signed by the old authority, the roster of `certificates add --authority` reached machines that lacked the new `ca.pem`, so `use` no
longer noticed them; the newest authority now signs. And a file that was advanced by a push and put back within half a second looked unchanged.

### Old copies

At first the highest number won, so that a restore from an off-site copy would outrank what it had never heard of. That was the fault: any old copy, changed while
no node answered, outranked everything too. A first mend refused only rosters that undid a change of ledger nodes. A test then staged the rest: a relay that had been away
came back with an old copy's roster, and the newest copy took it up and lost a proof server.

| Option | Verdict |
|---|---|
| Each edition names all its ancestors, and a receiver takes only a descendant of its own | Chosen. One comparison serves pushes, fetches, files and commands, and replaces the rule for ledger nodes. It costs 17 bytes an edition. |
| Name only the parent | A member that was away would need every edition between, so somebody must keep and serve them. |
| Ancestors by number | Two copies whose clocks are behind the last edition both sign the next number. |
| List every former member | It needs a further rule for each of keys, addresses and ranges. The list of former ledger nodes stays, but only so that no name is given twice. |
| Sign nothing unless a node answers | Members are changed before the first start, and the node that answers may be behind too. |
| Merge two lines of editions | Nothing says whether a member that only one lists was added there or removed here. |

**The wrong guess** was that `restore` must outrank what it never heard of. It waits for every follower anyway, so it can take their roster. It asks again once all have answered.

What is left: a member that has seen neither line takes whichever comes first, as does one with an unsigned roster. Commands then name it, and an operator gives it the right file.
A hand edit that deletes the `# follows` line of the exchange's file has the same effect on a member that is behind. A test that did so failed in one run of four.
