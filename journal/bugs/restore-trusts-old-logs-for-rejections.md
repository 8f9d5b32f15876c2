# A restore trusted old logs to hold every rejection

**Found by** a model that reviewed the fixes to rejections.

**How it showed** One node was down at a rejection, a second disk was put back or damaged, and the third was lost. After the restore, a `PUT` of that id with no ticket was saved. `restore` also never said when calls would need a ticket.

**Cause** It took any log that reached the newest batch for complete. A rejection has no header, so nothing shows that a log lacks one.

**Fix** Every restore stops a `PUT` with no ticket, and says so. No fence is read from an old log any more.

**Not chosen** Trusting logs when all survive undamaged. Those may all have been put back, which is one of the two reasons to restore, and a ledger whose logs are sound needs no restore.

**Test** `crates/rootbook/tests/operations/restore_faults.rs`, `a_put_needs_a_ticket_after_a_restore_though_every_log_survives`. It replaces a test which expected that an id with no known fence is saved without a ticket.

**Cost** After any restore, a curl script adds one constant `ticket=`. One that already answers a 422 by sending its `ticket`, as the released manual says, goes on with two calls a batch.
