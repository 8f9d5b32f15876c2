# Past terms follow from the control record

## The problem

The terms on which old batches were cosigned had three homes: `earlier-trust/`, the `counted-` groups and the chain. A command wrote a file before it signed, and the next read the folder into its record.
Five bugs came of that, which lost receipts or voided a demand. The worst: a proposal named the last batch of the old terms, and those stayed in force until a second person signed.

One thing bounds every fix. Outside auditors run 0.4.0 for as long as they like, and check each record. Where two people are needed, they refuse one with a single signer that changes any `counted-` group.

## The choice

- **The record's trust file is the only home.** `end_terms` is a pure function from the old terms, the new ones and the newest batch. `Shelf::follow` is a pure function from that trust file to `earlier-trust/`, and runs after the record, in every copy.
- **A rise cuts back every earlier term and file** that reaches past the newest batch. So no wrong number outlasts the next rise.
- **To note the terms in force is no weakening,** and nor is ending an earlier term sooner. Any other claim about the past is.
- **A proposal names no last batch.** It notes the old terms twice: up to the batch of the proposal, and *open*. `control sign` orders it, spreads it, asks for the newest batch, and ends the open terms there in a second record. Open terms are never published.
- **A proposed revocation has only what weakens:** the lower demand, a shared name, the successor's key. `then_revokes` says the rest, and `control sign` then revokes as one person does.
- **`other_groups` keeps members of 0.4.0 following.** In a record with one signer, `trust` keeps the groups that they saw last, and that field has the true ones. The next record with two signers shows them all.

| Option for the batch number | Verdict |
|---|---|
| `control sign` refuses a proposal that batches have passed | With batches going on, nothing could ever be signed. Kept only for a `--last-batch` that the author gave. |
| Proof servers hold receipts back from the proposal on | One person could then stop all receipts, with a proposal that nobody signs. |
| A generous last batch in the proposal | The lower demand would pass batches after the change. |
| First a record that passes all that either file does, then a plain rise | Moving a demand from one group to another would leave neither for all past batches. Used for revocations, where it is exact. |
| Each record names only the batch, and members walk the chain | Safe by construction, but every read of the trust file would read years of records, and one damaged record would lose receipts. |
| A new version of the record | Members of 0.4.0 read any version by their own rules, so it would not help them. |

All were argued, and only the choice was built. 400 seeded sequences of 16 steps, over two copies, check it in `crates/control/src/members/terms/tests.rs`.

## What it costs

- Where two are needed, an auditor of 0.4.0 learns late of terms that one person ended. For its own `totals` or `statement` about those batches, it needs `earlier-trust/` copied into its folder.
- A record with `other_groups` has version 2, so a command of 0.4.0, which would drop them, makes no change after it.
- If `control sign` is killed between its records, the published files fail receipts since the proposal until it is repeated. Every change warns of that.
- An earlier file has an auditor in each group that it has joined since, as the newest file has.
