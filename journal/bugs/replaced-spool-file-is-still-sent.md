# Rows that were replaced during an outage were still saved

**Found by** a model that tested the fixes to the spool, from a lead of one that tested the clients.

**How it showed:** A batch was replaced while the ledger was down. The ledger came back within 10 s and saved the old rows, and the spool stopped. dcf91ee did the same.

**Cause:** The submitter looked at the files that it was sending only when it reported the outage.

**Fix:** It looks every 5 ms while it waits, and drops its submits when one has changed. Rows that had reached the ledger by then may still be saved, which stops the spool as before.

**Test:** `a_batch_that_is_replaced_during_an_outage_is_read_again_before_the_next_report` in `crates/rootbook/tests/commands/spool.rs`.

**Cost:** Up to 16 calls of `stat` at each look.
