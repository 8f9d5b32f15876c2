# Added ledger nodes that held every batch did not stop a fork

**Found by** a model that tested with the simulator's seeds.

**How it showed** The older machines went back to a snapshot from before `ledger add`, while the two added nodes ran on. Batch 3 was signed again, and nobody halted.

**Cause** The old rosters lacked the added nodes' keys, so those could neither be asked nor offer their roster. Ledger nodes also never showed each other their own newest header.

**Fix** A server that is refused as unknown offers its roster, and a port takes a signed roster from any caller. Ledger nodes ask each other for their newest header every second. The offer races the old nodes' start, which cannot await a node that it has never heard of.

**Test** `crates/rootbook/tests/operations/rollback.rs`: `a_ledger_node_that_was_added_since_the_snapshot_halts_the_old_ones_or_gives_them_its_log`.

**Cost** A port reads one request from up to four unknown callers at once, for at most 5 s each. It still answers 403.
