# A relay that still read a moved store gave old pins and retention

**Found by** a model that tested the operator's tools.

**How it showed** After `anchor found --store`, with one relay not yet restarted, `pins` and `retention` printed the old state and exited 0, and `unpin` denied a confirmed pin.

**Cause** Only `backup --offline` looked for the mark that a move leaves in the old store.

**Fix** Relays and proof servers look for it beside their requests, and once it is there treat the store as out of reach. Commands then turn to another node.

**Cost** At most one listing a second, while a node uses the store.

**What remains** An old store that took no write has no mark.

**Test** `a_relay_that_was_not_restarted_after_a_move_serves_nothing_of_the_old_store` in `crates/rootbook/tests/operations/backups_in_use.rs`, seen to fail without the fix.
