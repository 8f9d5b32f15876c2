# The spool never got past a batch that took over 10 s to send

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** On a slow link it began the batch again every 10 s, without end.

**Cause:** The period of its reports was also each submit's deadline.

**Fix:** A submit has no deadline. At each report it is given up only if a file that was sent has changed, or the exchange's key has.

**Test:** `a_batch_that_takes_longer_to_send_than_an_outage_to_be_reported_is_saved` in `crates/rootbook/tests/commands/spool_faults.rs`.
