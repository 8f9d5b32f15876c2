# After a column was swapped, the PostgreSQL recipe sent the old one

**Found by** a model that tested the later fixes.

**How it showed** `amount` was widened by filling a new column and swapping the names. The ledger went on signing the old balances, and step 5 agreed.

**Cause** `rootbook.entries` is bound to columns, not to their names, for the trigger and for the dump alike.

**Fix** `close()` stops when the names of the columns that `entries` reads have changed, until step 1 is run again.

**Test** `a_swapped_column` in `clients/postgres/faults.sh`.

**Cost** Any rerun of step 1 needs `mend` afterwards.
