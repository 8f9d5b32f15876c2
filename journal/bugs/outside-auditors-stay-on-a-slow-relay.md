# Python and TypeScript auditors stayed on a slow relay

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** They fell behind without limit while another relay was up to date, and receipts stopped.

**Cause:** Any batch, however old, counted as keeping up.

**Fix:** They leave a relay after waiting five seconds on it for a batch that another had already. Time spent in replay does not count.

**Test:** `clients/python/tests/test_follower_*.py`, `test_it_leaves_a_relay_that_is_slow_but_never_silent`; `clients/typescript/tests/service-*.test.ts`, "leaves a relay that is slow but never silent".

**Cost:** An auditor whose own link is too slow changes relays every five seconds. It leaves only between batches, so that it still gets on.
