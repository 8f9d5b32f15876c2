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

The digest is worked out only for a batch that breaks a limit, and whose id has an approval. A restore from the store forgets approvals that were not used, which fails safe. One from survivors keeps them, and nothing withdraws one.

## The connector

An approval names exact rows, but a cut depends on timing, so a restart or a standby would make other rows. The connector therefore saves all that came before the event at fault, and then offers that event alone, once a second.
If no event breaks the limit by itself, the batch is cut to its first 500 ms, as it would have been had there been no backlog, and only then waits whole. My first plan halved it until it passed. That would have let a flood of small mistakes through.
After a batch that was cut down, the next closes at once. While it waited for its period, the connector saved 20 s of a backlog in 20 s, and never caught up.

## Speed

**What limits cost a root is not measured yet**, since no quiet machine was free. `bench/cluster/limits.py` measures it, for whole and split nodes. The rule's work grows with slices times assets, not with rows, unless the ledger has an asset that the limits lack.

These are from one run of that script, in a debug build on a busy machine, so they show only that nothing is slow by an order of magnitude. `limits --set` took 857 ms for one asset, and 708 ms for 10,000.

| Rows | `submit`, no limits | Rejected | `approve` | `submit`, approved |
|---|---|---|---|---|
| 2 | 40 ms | 41 ms | 63 ms | 46 ms |
| 100,000 | 630 ms | 594 ms | 196 ms | 667 ms |

## Next steps

1. **A Kafka backlog is netted in one batch,** so later withdrawals can hide a deposit that is over its limit. This is a wrong result. While any limit is set, the connector should cut a backlog into its periods before it offers them, and close them back to back. It must first learn from the ledger that there are limits. Taking only one period at a time also ends the cost that the next section names first.
2. `control sign --show` must list each limit that changes, with its old and new value.
3. Let the approver withdraw an approval that was not used.
4. Measure what limits cost a root, and add them to the simulator's searches.

## Open

- A backlog whose sum breaks a limit is offered whole, up to `max_rows`, for each 500 ms of it that is saved. So the connector gains on it only while that rejection and the save take under 500 ms. Carrying the narrowing over to the next batch would mend that, but must leave the rows of an approval the same for every connector.
- An approval needs the store. While that is away, a batch that breaks a limit waits.
- A change of the approver's certificate needs its folder back in the cluster folder, as for any job. So does a new authority.
- The simulator meets limits in scenarios, and not in its random searches.
- Reads of `--approvals` need the store's keys.
