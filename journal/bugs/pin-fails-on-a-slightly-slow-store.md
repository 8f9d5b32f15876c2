# `pin` fails on a store that takes 0.4 s for each request

**Status:** fixed

**Found by** a model that tested stores and disks. It came with [the fix for a store that goes back](put-back-store-lets-a-pinned-batch-expire.md).

**Cause** Confirming a command now takes more requests in a row, and each ledger node was given 8 s for all of them.

**Fix** After a first round that took that long, each gets 30 s. So one frozen node still costs only 8 s.

**Cost** With most ledger nodes frozen, the command takes up to 38 s for each node to fail.

**Test** `crates/admin/src/policy.rs`: `a_node_whose_store_is_slow_gets_the_time_to_confirm`.
