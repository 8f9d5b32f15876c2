# The store's queue passed its limit after a restart

**Found by** reading the code.

**How it showed** Ledger nodes that restarted while the store was away took batches again, up to a whole cache more than `max_unstored_bytes`.

**Cause** Only the store said where the queue begins. Without it, a node counted from its own start.

**Fix** While batches wait, a node notes the last stored one in `data/queued-after`. A well store costs no write.

**Test** `crates/ledger/tests/cluster/storing.rs`, `a_queue_is_still_full_after_a_restart_while_the_store_is_away`.
