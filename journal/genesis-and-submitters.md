# The two ends of the store's history

The store needs the books at genesis, which only `init` has. And for about a second it lacks the newest batch, which only the submitter is sure to have.

## Genesis

A snapshot's parts are cut by the number of entries, and its manifest has the signed header. Both are known only once the whole dump is hashed. A fault on the dump's last line must also leave the store's prefix unused.
So the rows are gone through twice.

| Second pass from | Why not, or why |
|---|---|
| The first node's segments | `init --no-data` writes none, so there would be two ways. |
| The ledger nodes, once they run | Segments move on within minutes. The old code held them back for that, and it was one of the mechanisms to go. |
| **The sorted piles** | Their files are shared and not copied. They now last until the snapshot is written, which is 56 bytes a row on top of the segments. |

With `--no-data`, a dump of over 300 million rows or 6 GB is sorted a key range at a time, and read again for each range in each pass. A pipe cannot be, so all of it spills.

## Submitters

| Submitter | Keeps a batch by | Tried or considered first |
|---|---|---|
| The spool | Trimming `saved/` only up to `stored_id` | Moving a file to `saved/` only once it is stored. Programs watch that folder to learn that a batch is saved, and `drain` would have waited for the store. |
| `stream` | `--stored`, which adds lines of their own | A field on each `saved` line. A test that compares those with `submit`'s failed, as a user's program could. An idle writer would never have heard, either. |
| The PostgreSQL recipe | Nothing new. It frees changes after `reconcile`, which now reads the store. | Reconciling `stored_id`. Just after a `mend` or a move, that batch cannot be dumped. |

## A wrong guess

The plan was to delete the members' `/v1/pins` routes with the pins, since only our own old commands call them. But an outside auditor of 0.3.0 states its totals with those commands, and is promised never to have to upgrade.
Proof servers now answer the three reading routes from the store, in about 130 lines.
