# A second restore at one batch let a rejected PUT through

**Found by** a model that reviewed the fixes to rejections.

**How it showed** A `PUT` with a ticket was `fenced` between two restores, and saved after the second.

**Cause** A restored log began at an index that depended only on the batch, so both logs gave out the same tickets.

**Fix** It begins at 1,024 times the edition of the roster that shuts out the old ledger. An edition is the time in milliseconds, and always above the last. If the operator's clock is over a minute behind the last edition, the next is a day above it, which leaves room for 88 billion entries.

**Not chosen** Beginning above the surviving logs, since none may survive. A random start, since an old ticket above it would get 400, and no new ticket.

**Test** `crates/rootbook/tests/operations/restore_faults.rs`, `a_second_restore_at_one_batch_ends_the_tickets_of_the_first`; `crates/admin/src/members/rosters.rs`, `an_edition_follows_the_clock_and_leaps_if_that_has_gone_back`.

**Cost** Tickets have 16 digits after a restore. They stay below 2^53 until the year 2248.
