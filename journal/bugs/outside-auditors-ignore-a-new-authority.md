# The Python and TypeScript auditors ignored a new authority

**Found by** a model that tested the clients and connectors.

**How it showed:** After a change of authority they failed at their next connection, with the right `ca.pem` on their disks.

**Cause:** They read it once. The same held for `trust.json`, so they went on following a key that was retired.

**Fix:** Both files are read again while the auditor runs. One that is missing or half copied leaves its last value.

**Test:** `clients/python/tests/test_follower_*.py`, `test_it_takes_up_a_new_authority_while_it_runs` and `test_it_drops_a_key_that_is_retired_while_it_runs`; `clients/typescript/tests/service-*.test.ts`, "takes up a new authority while it runs" and "stops following a thief's key that is retired while it runs".

**Cost:** A small file is read for each batch and each connection or call.
