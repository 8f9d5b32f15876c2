# A kill between two moves stopped the spool on a saved batch

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** The submitter died after moving a batch and before its checksum, and `saved/` was emptied. The lone checksum stopped the spool.

**Cause:** Recovery needed the file in `saved/`.

**Fix:** The checksum first takes a hidden name, under which it vouches for its batch but is not listed. It leaves last.

**Test:** `it_goes_on_after_dying_between_two_moves_though_saved_is_emptied` in `crates/rootbook/tests/commands/spool_faults.rs`.

**Cost:** One more rename for each batch.
