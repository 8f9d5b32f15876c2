# Python and TypeScript auditors on a copied folder cosigned batches that they never replayed

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** Each took over the other key's stretches of replay, and signed them for the relay.

**Cause:** Nothing said whose the folder was.

**Fix:** The file `owner` holds the key. An auditor refuses a folder that has headers and names another.

**Test:** `clients/python/tests/test_follower_*.py`, `test_a_folder_that_another_key_has_audited_in_is_refused`; `clients/typescript/tests/service-*.test.ts`, "refuses a folder that another key has audited in".

**Cost:** A new key needs an empty folder. A folder that only an earlier release has run names nobody, so the first key to start on it owns it.
