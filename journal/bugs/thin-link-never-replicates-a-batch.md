# A large entry never crossed a thin link

**Found by** a model that tested the commit path.

**How it showed** At 500 kB/s, an entry of 4 MB was sent again and again, and nothing behind it was decided.

**Cause** Every try had the same 3 s, and began at the first byte.

**Fix** Each time-out doubles that voter's time for a message, up to about 20 kB/s, and quick answers to large messages halve it again.

**Test** `crates/raft/tests/cluster/failover.rs`: `an_entry_that_takes_many_seconds_to_send_is_committed`.

**Cost** The first tries on a thin link are wasted. A connection that dies under a large message is given up later.
