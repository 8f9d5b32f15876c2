# An update of `rootbook.changes` got a wrong balance saved

**Found by** a model that tested the clients and connectors.

**How it showed** The recipe's owner updated a row that was not yet sent, and the ledger saved 1006 where the table had 1005. Only the daily reconciliation listed it.

**Cause** Triggers guarded the table against `delete` and `truncate`, but not `update`.

**Fix** A third trigger refuses to update another transaction's row, or to move a row to another transaction. The recipe itself updates only its own.

**Test** `emptying_the_changes` in `clients/postgres/faults/losses.sh`.

**Cost** It does not fire for an insert, which is all that a trade does there.

**Still open** The owner can insert a made-up row, or drop the triggers. `reconcile` finds that.
