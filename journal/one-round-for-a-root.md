# A root in one round trip

**This is not in the product.** It is [a patch](../experiments/one-round-for-a-root.patch), with its model. It took a root over three sites from 34 ms to between 24 and 28. But it must either let one flipped bit stop the ledger, or make a history unsafe that is safe today, and [so must any such protocol](#what-no-protocol-can-do). That was judged to cost more.

## The problem

With [the slot beside the seal](anchor-beside-the-seal.md), a root waits for two rounds among the ledger nodes: the close and its results, and then the seal beside the anchor.
The second can start only when the first has ended. For one round, the anchor's write must leave when the leader has its own result, before the close is in any other log.

## The rules

The plan was to release with no seal, and to have a later leader log a lost close again. That changes positions, links, tickets, the rollback check and freshness. Three other ideas leave all of those alone.

- **A claim is a log entry** with the leader's own result. It commits while the followers compute, so it costs no round, and it stands wherever a seal had to: it is never cancelled, and freshness counts it.
- **A reservation is beside the chain of results, and not in it.** The seal and its slot follow as today, so the chain still has only what a majority computed, and nothing is ever withdrawn from it.
- **The anchor has a say in every election.** So no leader lacks a reserved close, and none is logged twice.

1. A leader *claims* its result of a close of its own term, if that is a new batch and the oldest command.
2. It *reserves* that in the next slot, with a *parcel* of the entries from its commit to the claim. It does so only if all earlier results are anchored, no voter changes among those entries, and no later term has a candidate.
3. It alone releases the batch, once the claim is committed, the reservation has landed and a majority has the same result. Other nodes wait for the seal and its slot.
4. Before it asks for votes, a candidate has a slot name its term, and appends any reserved entries that its log lacks. So does a start that writes a marker, and an heir.
5. Every slot repeats a reservation until one has results, and the first of those must be that command's. `restore` takes the batch as anchored.
6. A claimed close is never cancelled. A later leader seals it on a majority's reports.
7. Only a claim's own leader, in that term, seals another result than it claimed, and only if it has not released it.
8. A claim from before a start that the anchor lacks is sealed only once the exchange has shown its header.

A parcel is encrypted under a key from the ledger's secret. etcd has one key for it, which each reservation overwrites, and is compacted after every 64.

## What no protocol can do

The anchor's write leaves before any other node has computed. So these two histories look the same to every node:

| | The leader computes | Then | Today | It must |
|---|---|---|---|---|
| A | A wrong result, from a flipped bit | The others compute the right one | The leader halts, and the rest go on | Seal the others' result |
| B | The right result, which is released | All nodes are resumed from just before, and most compute one wrong result | All halt at the slot | Not seal the others' result |

Any protocol of one round therefore stops in A, or signs a second header in B. [The guarantees](../docs/guarantees.md#for-right-answers) assume that B never happens, but today it is safe if it does. The model finds it in 11 steps.

| Who may seal another result | A second header takes | The ledger stops, until an operator acts, after |
|---|---|---|
| Any leader | A wrong majority, after a change of leader just after a release | Nothing |
| **The claim's own leader (rule 7)** | A wrong majority, on machines that were resumed from a moment between a claim and the next slot | A wrong leader that loses its term before a majority has reported |
| Nobody | Nothing that is safe today | Any wrong leader |

Only the last row makes no safe history unsafe. It gives up `a_flipped_bit_in_the_leaders_tree_is_never_published`, in which the ledger now goes on by itself.
With rule 7 the wait for a majority can be long: of three nodes, one is down and the leader is wrong. A deposed leader that still runs could say that it never released its claim, which would be as safe as rule 7. That is not modelled.

There are three smaller costs.

- **No leader is elected while etcd is away,** and each election takes one more write. Roots wait for etcd anyway.
- A power cut between a claim and its reservation leaves the ledger not ready until the exchange calls (rule 8).
- etcd takes two slots for each batch.

## The model

It extends `crates/ledger/tests/model/early_slot/` with claims, candidacies, results that are wrong, a whole ledger that is resumed in its term, and a rollback that only the exchange outlasts.
Beside the earlier promises, it checks that every leader has what is reserved, and that only a wrong majority releases a wrong result.
No rule rests on a follower's own result, so a split head differs only in giving no report.

| Nodes | Batches | Elections | Besides | States |
|--:|--:|--:|---|--:|
| 3 | 1 | 2 | | 470,042 |
| 3 | 2 | 1 | | 3,749,050 |
| 3 | 1 | 1 | A fence | 2,036,895 |
| 3 | 1 | 2 | A succession | 483,763 |
| 3 | 1 | 2 | An old disk and a marker | 11,559,773 |
| 3 | 1 | 1 | Those, and a change of voters | 3,779,947 |
| 3 | 1 | 1 | Those, and an anchor that is moved or lost | 1,349,658 |
| 3 | 2 | 0 | A restore, or resumed machines | 2,010,011 |
| 3 | 2 | 1 | The anchor loses its last slot | 18,769,290 |
| 3 | 1 | 1 | A wrong leader and a wrong majority | 93,137 |
| 5 | 1 | 1 | | 1,899,712 |
| 5 | 1 | 0 | Two old disks and two markers | 3,790,571 |
| 5 | 1 | 1 | A succession | 1,901,677 |
| 5 | 1 | 1 | An anchor that is moved or lost | 2,231,300 |

None broke a promise. **These were not finished:** five nodes with a restore, a fence, a change of voters, or an old disk and an election; and three with a restore and an election, with a spare candidacy, or with the rollback. For rule 8, only the one history below was played.

Each weaker rule breaks a promise:

| Without | What happens |
|---|---|
| 3: the claim need not be committed | A running majority has no sign of a released batch, which a lost anchor would turn into a fork. |
| 3: the reservation | `restore` gives the batch's number to another. |
| 3: the majority | One flipped bit is published. |
| 4: the candidate only reads | The reservation lands just after, and the new leader lacks its close. |
| 4: it leaves the entries | The same. |
| 4: one slot serves for any later term | A candidate that was slow wins a later term, without what the leader between has reserved. |
| 4, for a start | A running majority lacks a released claim. |
| 5, for a marker, a move or `restore` | Two chains are released. |
| 5: any result may follow | A resumed leader anchors another batch. |
| 6 | The slot has a batch that the log has dropped, and the ledger halts. |
| 7, either half | A wrong majority gives a second header, with no other fault. |
| 8 | A leader claims alone and is lost, and another batch gets that number. The other disks and the anchor then go back, and the claim is finished. That takes 22 steps. |

## What it gains

`bench/cluster/three_sites.sh calm --seconds 24 --proof-rate 200`, with 500,000 entries, on a machine of 32 cores. Release builds of `ed6c38ba` and of the patch ran in turn.
Each cell is p50 / worst in ms, for about 37 batches after the lead had moved to the exchange's site. No answer was wrong.

| Run | The slot beside the seal | Seconds stolen | With claims | Seconds stolen |
|---|---|--:|---|--:|
| 1 | 34.4 / 54 | 1 | **24.1 / 29** | 2 |
| 2 | 33.2 / 49 | 1 | 27.0 / 87 | 105 |
| 3 | 35.1 / 55 | 75 | 28.0 / 120 | 232 |

In the first, the leader had its result after 3.4 ms and a majority's after 16.5, and released at 22.5. The parcel's write, or the claim's commit, took longer than one round trip of 12 ms. Which was not traced.
At one site it would save a round trip of about 3 ms, by arithmetic. Failover was not timed.

## What the patch lacks

`ROOTBOOK_PARCELS=1` turns claims on, and also gives them to the tests' anchor in memory. **Only that benchmark has run it:** no cluster test, scenario or seed has, and nobody but its author has read it.

- A candidate that cannot reach etcd does not ask a peer to write its slot. If it has the only log that can win, no leader is elected.
- A log that contradicts a reservation waits, where it should halt and say why.
- `anchor found` refuses to move an anchor with a reservation. `restore` takes its rows from a log that has the claim, or from a file, and never from the parcel. An heir with a new log waits for ever.
- Every etcd has a say in elections, with claims on or off. A leader goes on claiming if etcd refuses to compact.
