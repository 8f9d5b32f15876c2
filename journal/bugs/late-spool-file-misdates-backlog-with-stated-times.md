# One late file misdated a backlog whose batches stated their times

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** A missing batch was supplied with a plain `spool add`. Those behind it were signed with its time, hours after their own.

**Cause:** A batch's time was limited by when its followers were spooled, and not by when they closed. Header times never fall.

**Fix:** Their stated times limit it too, unless one is before the ledger's own time, and so mistyped.

**Test:** `a_late_file_does_not_redate_the_batches_behind_it_that_state_their_times` in `crates/rootbook/tests/commands/close_times.rs`.

**Cost:** A stated time that is a little too early also dates the batches just before it that state none.
