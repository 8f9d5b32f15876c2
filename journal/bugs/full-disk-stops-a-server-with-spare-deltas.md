# A full disk stopped a proof server that had spare deltas

**Found by** a model that reviewed the fix for [a brief shortage](briefly-full-disk-erases-a-proof-servers-deltas.md), which brought it.

**How it showed** Other files took the rest of the disk. After a restart the server stayed `joining`, beside 5 MB of spare deltas.

**Cause** They made way only for a pin, a compaction or a spill. The follower's own writes, such as the accepted log at each start, did not count as waiting.

**Fix** When such a write finds the disk full, spares go until 32 MiB are free, but only those that a ledger node lists then. Without that condition, a start on a briefly full disk with the ledger down would erase what it starts from.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_servers_own_deltas_make_way_for_its_start_once_the_ledger_has_them`.

**Cost** While the disk is full and the ledger is down, the server waits for either. Once spares have gone, it needs the ledger to restart until it has had room to copy them again.
