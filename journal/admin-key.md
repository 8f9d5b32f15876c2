# A key for administration

## The problem

Tried as a new user would, the key that submits batches cut the retention from seven years to a day. That key lives on the busiest machine of the exchange, in every connector and spool.
Its folder also held `ca-key.pem`, which signs rosters, and only a sentence in the manual said to leave that out when copying.

## What was chosen

`admin/` holds a member's key named `admin`, and the authority's key. Six routes need that member: the retention and pins, the signing key, the limit on rows, removing a voter, dismissing a witness, and a succession.
It can submit nothing and read no balance. It may ask for a ticket, since that is how a leader is found.

| Question | Answer | The other way |
|---|---|---|
| How is it listed? | With the role `exchange`, told apart by its name, as the monitor is. | Auditors of 0.3.0 refuse a roster with a role that they do not know. |
| What of a cluster that has none? | The submitting key keeps those rights until the roster lists an administrator. `split-keys` does that, while the cluster runs. | Refusing at once would stop `pin` and `restore` on the day of the upgrade, before anybody could make the key. |
| Where is the master roster? | Still in `exchange/`. Commands that change the cluster need both folders. | The first try gave `admin/` its own copies of the roster and trust file, as the monitor has. A test of old copies then failed on a third place that could differ. |
| Does a restore replace it? | No. | A restore replaces the submitting key so that this folder can ask the old ledger to sign nothing. The administrator's signs no batch, and whoever has it has the authority's key too. |

`split-keys` moves the authority's next key first and its present key last, since the second is what makes commands look in `admin/`. A kill at any point leaves a folder that works, and a repeat finishes it.
If the two folders have different keys, one is an old copy, and it removes neither.

## What is left

- A ledger node that comes back with a roster from before `split-keys` gives the submitting key its old rights until it has fetched the new one, which takes about a second.
- `exchange/` still holds the `secret`, which reads every balance. `reconcile` and `restore` use it.
- `anchor found` and `upgrade` act through the store's own keys, and ask for no administrator.
- Two people for what destroys history, and a record of who did what, need [the control record](control-record.md).
