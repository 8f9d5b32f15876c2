# Limits on batches

**Problem.** A new user had 620,000 BTC from nowhere saved and cosigned, under "All is well". One side of a trade and a mistyped asset passed too. An open auditor's alert came only after the signature.

## What a limit is about

Each is about an asset's total over all accounts. Every slice keeps those totals already, for the open auditors, so the rule needs no new state and works for batches of balances too.

| Option | Why not |
|---|---|
| Transfers with ids, whose legs must sum to zero | It changes every file and client, and says nothing of a deposit in the wrong unit. |
| Deposit and withdrawal accounts in the tree | No balance may be negative, and they would change roots and totals. |
| The submitter checks | The mistakes are the submitter's. |
| **The batch states its flows, and the ledger compares** | Chosen. Two sides of different trades that cancel in one batch still pass. |

- `most_owed` stops only a batch that adds. Otherwise a limit that is set too low would stop withdrawals.
- A transfer moves no total, so an asset that is not listed is found from the rows. They are read again only while the ledger has an asset that the limits lack.
- Amounts are in the sealed reason, so a retry and `outcome` give them too. They are in quotes, which the status leaves out.

## Where it runs

After the tree has closed the batch, and before the header is made. A whole node adds up its slices' totals before and after. A split node's workers each send their sums ahead of their summaries, only if there are limits. A rejected batch is discarded like any draft.
The limits are part of [the control record](control-record.md), and the log has a copy. So a result follows from the log alone, and a restore begins with the newest.

## Approvals

| Question | Chosen | The other way |
|---|---|---|
| Where | A command in the log, which only the approver's key may ask for | In the control record, each would need the administrator and a new edition for every member. |
| What it names | The id, and a digest of the sorted rows | The header's mark needs the ledger's secret. The chunks' digest depends on how the rows were cut. |
| The record of it | The leader stores it for ever, before it logs it. The digest is hashed with the secret, since open auditors read the store and could guess an account. | Storing it afterwards could leave an approval that nothing shows. |

Where a looser limit takes two people, so does a new key for the approver. At first it did not, and one signer had 620,000 BTC pass a limit of 500 that way.

The digest is worked out only for a batch that breaks a limit, and whose id has an approval. A restore from the store forgets approvals that were not used, which fails safe. One from survivors keeps them.

A withdrawal is the same command with no rows, and ends every approval of its id. It is logged before it is stored, so it works while the store is away, and the store never shows less than may pass.
The leader takes the approver's calls in turn. Otherwise an approval that waited for a slow store could be logged behind its own withdrawal. The answer lists the ids that still have one, so a mistyped id shows.

## The connector

An approval names exact rows, but a cut depends on timing, so a restart or a standby would make other rows. The connector therefore saves all that came before the event at fault, and then offers that event alone, once a second.
If no event breaks the limit by itself, the batch is cut to its first 500 ms, as it would have been had there been no backlog, and only then waits whole. My first plan halved it until it passed. That would have let a flood of small mistakes through.
After a batch that was cut down, the next closes at once. While it waited for its period, the connector saved 20 s of a backlog in 20 s, and never caught up.

### A backlog hid a wrong deposit

Limits hold a batch's net change, and the connector put a whole backlog into one batch. With `most_in` at 500, a deposit of 5,000 was signed along with the next four minutes' withdrawals.

| Option | Why not |
|---|---|
| Limit credits and debits apart, not their net | Every trade has both, so the limit would be one on volume. |
| The connector learns the limits, and merges periods that each pass | It would catch up sooner, but needs the totals for `most_owed`, and a second copy of the rule. |
| **While there are limits, a batch spans 500 ms of its events' times** | Chosen. The ticket says whether there are any. A backlog then costs a commit for each 500 ms, back to back. |

The obvious form, 500 ms from the batch's first event, lets one producer's slow clock begin every batch, and holds the other partitions back by as much. So a period never begins before the newest event that an earlier batch has met, and each partition has its own 500 ms as well. A batch that is narrowed forgets that beginning, or the far event that had ended it would join the next.

The spool sends each file as its own batch, and the PostgreSQL recipe's `follow` each close, however far behind they are. But the recipe can cut only where it took a snapshot. While nothing calls `close()`, all trades go into one batch, and `mend` skips batches. Its page says so.

### A fast clock hid it again

Time never falls within a partition's queue. So one event from a clock that was five minutes fast made those minutes one period, and the deposit was signed again. Equal or missing timestamps did the same, as did a clock so fast that all its times were cut back to ours.

| Option | Why not |
|---|---|
| Cut by each event's own timestamp | It does nothing for equal or missing ones. Two producers whose clocks differ would also get a batch for each event, which lets a flood of small mistakes through. |
| Never put a rise and a fall of one asset into a batch | It needs no limits, but costs a commit at every turn, and splits a flood too. |
| **The connector reads the limits, and makes a batch of any run of events that breaks one** | Chosen. The ledger still decides. A batch that hides nothing costs only one more round trip, for new control records. |

`cutting/netting.rs` looks at each batch whose net change would pass:

| It finds | Then |
|---|---|
| Events in a row that break `most_in` or `most_out`, or one that is not `balanced` | What came before them is saved, and they are sent alone. This holds on a live topic too, so a restart comes to the same rows. |
| That the partitions' largest swings would break one together | The same, with a part of each partition. Repeats are judged again, or an event whose first copy was given back would be lost. |
| A peak in an asset that has `most_owed`, among timestamps that are equal or plainly false | The batch ends at the peak. The connector knows no totals, so this costs a commit even when all is well. |

The last two are left out for events that the connector saw arrive together. All three fail safe: a person may be asked about events that in truth came far apart.

A batch is narrowed by the events' own timestamps, which every connector reads alike, and not by the queue's. So the honest minutes behind a fast clock pass period by period, and need no approval.
Held events go in the order of their failed tries. In the order of their offsets, one that broke a limit could keep out the held credit that it needed, for ever.

## How it is checked

The checker's record has each change of `most_in`, each approval and each withdrawal, with the time for which it was in doubt. A `too_much_in` must name the amount that the model adds after a batch that it can have followed, and a limit that can have been in force, for rows that were not surely approved. A saved batch over every such limit must have been possibly approved.
Before, it compared only the sum of the rows, which is wrong for a batch of balances. `search --limits` draws all this under each theme's faults. Without the flag, no seed draws anything more.

## Speed

**Limits cost a root nothing that can be measured.** The rule's work grows with slices times assets, not with rows, unless the ledger has an asset that the limits lack.

These are three runs of `SECONDS_EACH=8 bench/cluster/limits.py`, in a release build on a quiet machine of 32 cores. Each figure is the median from close to root, in ms, of 40 streamed batches of 50,000 changes.

| Ledger nodes | No limits | Limits on all 200 assets |
|---|---|---|
| Whole | 11.9, 9.5, 9.2 | 9.9, 9.6, 8.8 |
| Split in two | 12.4, 13.6, 13.0 | 13.3, 12.8, 13.4 |

The slowest roots took 16 to 48 ms without limits, and 14 to 20 with them. `limits --set` took 109 to 131 ms for one asset, and 257 to 300 for 10,000. Whole commands, in ms:

| Rows | `submit`, no limits | Rejected | `approve` | `submit`, approved |
|---|---|---|---|---|
| 2 | 22 to 28 | 18 to 20 | 29 to 33 | 21 to 23 |
| 100,000 | 74 to 79 | 76 to 85 | 66 to 79 | 92 to 105 |

## Open

- While there are limits, the connector gains on a backlog only if a ticket and a commit take under 500 ms together. That has not been timed since it also asks for control records.
- Timestamps still end a period. Deposits that are each within the limit, and that differing clocks stamp over 500 ms apart, pass in separate batches. Nothing tells them from an honest backlog, all of which would otherwise wait.
- A peak over `most_owed` is looked for only in the merged order, and only where timestamps are equal or plainly false.
- Events that all carry one time are one period, which ends where the reading did. If several of them wait together, a restart may ask for an approval of other rows. One event that waits alone is always the same.
- The PostgreSQL recipe nets whatever happens while no batch is closed.
- An approval needs the store. While that is away, a batch that breaks a limit waits.
- A change of the approver's certificate needs its folder back in the cluster folder, as for any job. So does a new authority.
- The simulator and the checker know only `most_in`. The other limits share its code, and are tested on real processes.
- Reads of `--approvals` need the store's keys.
