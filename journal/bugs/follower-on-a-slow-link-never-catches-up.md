# A ledger node on a slow link never caught up

**Found by** a model that tested with a record of clients' requests.

**How it showed** A node on 5 Mbit/s missed 6 MB of rows, and was sent the same 4 MB for ever.

**Cause** Every try had the same 3 s, and began at the first byte.

**Fix** Each time-out doubles that voter's time for a message, up to about 20 kB/s, and quick answers to large messages halve it again.

**Test** `crates/raft/tests/cluster/failover.rs`: `an_entry_that_takes_many_seconds_to_send_is_committed`.

**Cost** The first tries on a thin link are wasted. A connection that dies under a large message is given up later.
