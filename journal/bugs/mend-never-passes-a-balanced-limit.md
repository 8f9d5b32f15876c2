# The recipe's `mend` never passed a limit

**Found by** a model that tested the connectors.

**How it showed** With a `balanced` limit and one deposit since the last saved batch, `mend` was rejected five times of five, though its batch was approved after each.

**Cause** An approval is for one id and its rows. Each run took the database's newest id, and a batch closes every 500 ms.

**Fix** On a limit's rejection `mend` prints the `approve` command, and sends the same file under the same id every 2 s.
Resuming in a later run was considered. It needs a stored plan, and a rule for when that is stale, as when the operator corrects the database and approves nothing. Stating the flows would pass only `balanced`.

**Test** `mending_in_parts_that_need_approvals` in `clients/postgres/faults/mending.sh`.

**Cost** `mend` now waits where it exited with 1, and each try is one more rejection. If it is ended while it waits, the next run needs its own approval.
