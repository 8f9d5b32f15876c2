# A far Python client never submitted

**Found by** a model that tested the fixes to the spool, from a lead of one that tested the clients.

**How it showed:** With round trips of 800 ms to a lone ledger node, `submit` gave `Unknown` after 30 s. At 600 ms it worked.

**Cause:** Every call for a ticket was ended at 2 s, with its connection, and a first call takes three round trips and the leader's own.

**Fix:** As in Rust, one search runs on for 10 s beside those that begin afresh.

**Test:** `test_a_ledger_whose_every_ticket_takes_over_two_seconds_is_reached` in `clients/python/tests/test_submitting.py`.

**Cost:** After 2 s of an outage, it makes up to twice as many calls.
