# Reserves went unwatched between batches

**Found by** a model that followed the totals as a treasurer, and lowered the reserves while the ledger was idle.

**Cause:** `totals --follow` read the file only when a batch came. It also took a file that was gone for a pipe, and said nothing of a misspelt asset.

**Fix:** It reads the file each idle second too, and warns of a missing file and of a listed asset in which nothing is owed.

**Test:** `crates/rootbook/tests/commands/past/following.rs`.
