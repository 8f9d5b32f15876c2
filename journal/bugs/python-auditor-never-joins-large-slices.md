# The Python auditor never joined once a slice took 30 s to load

**Found by** a model that tested the clients.

**How it showed** With slices of 4.7 million entries, it loaded the first, failed to ask for the second, and began again, for ever. The TypeScript auditor lost an attempt in the same way.

**Cause** The relay closes a connection that is idle for 30 s, which the spec did not say. Both auditors took that for a failed relay, and dropped their pieces.

**Fix** A call that fails on a kept connection before any answer is made again on a new one. The spec states the limit.

**Test** `clients/python/tests/test_follower_*.py`, `test_it_joins_although_each_kept_connection_is_closed`, and `clients/typescript/tests/relay.test.ts`.

**Cost** None that is known. A relay that really fails during a join still costs all its pieces.
