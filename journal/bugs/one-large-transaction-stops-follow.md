# One large transaction stopped `follow` for good

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** A statement changed more entries than `max_rows`, and no later batch was saved.

**Cause:** Nothing counted entries, and a batch is sent whole.

**Fix:** The trigger refuses such a transaction, by the limit that `follow` copies from the ledger. Where several together overfill a batch, `follow` stops and `mend` sends the difference in parts.

**Test:** `a_large_transaction` in `clients/postgres/faults.sh`.

**Cost:** Such a job must commit in parts. With this check and that of each row, an update of 50,000 rows took 2.2 s in place of 1.4 s, on a busy machine.

**Not chosen:** Splitting batches unasked, which would sign books with half of a transaction.
