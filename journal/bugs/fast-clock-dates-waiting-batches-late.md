# A clock that jumped ahead dated waiting batches late

**Found by** a model that tested the clients and connectors.

**How it showed** In a backlog whose last batch stated its time, the earlier ones got that time for good. `19374bec` was right.

**Cause** The fix for slow clocks corrected each time by this machine's unchecked clock, before it compared that with later batches' stated times.

**Fix** The spool corrects by the reading that the ledger has confirmed, as the submitter does. That costs one call when it starts.

**Test** `a_clock_that_jumps_ahead_gives_no_waiting_batch_a_later_ones_time` in `crates/rootbook/tests/commands/slow_clock.rs`, seen to fail without the fix.
