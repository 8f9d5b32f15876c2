# A server that was added later did not stop a fork from genesis

**Found by** a model that tested the fixes to the rollback check.

**How it showed** The founding machines went back to their folders from before the first start. An added relay ran on, in reach, with batch 1. That batch was signed again 0.7 s after the start.

**Cause** Disks that knew of no follower did not listen for those who cannot be called. And the relay offered its roster to only one server a second.

**Fix** Every cold start listens for `canvass_ms`. Once the roster has changed, each server asks every ledger node every 300 ms, and offers the roster to any that refuses it. An added server that is out of reach for that second is still not awaited, since nothing on the old disks names it.

**Test** `crates/rootbook/tests/operations/rollback.rs`: `folders_from_before_the_first_start_listen_for_a_server_that_was_added_since`.

**Cost** A first start takes a second longer. A ledger node answers three small calls a second from each other server.
