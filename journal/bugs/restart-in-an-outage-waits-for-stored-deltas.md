# After a power cut with the store away, one bad bit keeps ledger nodes `joining` for a delta that was stored long ago

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** A power cut with the store away, caches of unequal reach, and one bad bit in a long-stored delta that only one node has.

**How it shows** After all ledger nodes restart while the store is away, each takes every delta in any peer's cache for the store's queue, so one damaged old delta keeps the others `joining`.

**Cause** Crates/ledger/src/storing/queue.rs: `stored.unwrap_or(GENESIS)`. Nobody knows `stored` after a restart, and the queue's note, which `watch` uses for this very case, is not asked.

**Fix** While the store fails, a node waits only for the deltas that a peer says it has. Each node also notes the last stored batch in `data/stored-earlier` every 30 s, and after a restart copies nothing from before its own or a peer's note.

**Cost** One small synced file every 30 s while batches come.

**Test** `crates/ledger/tests/cluster/forgetful_store.rs`: `a_restart_in_an_outage_waits_for_no_damaged_delta_and_copies_none_from_long_ago`.
