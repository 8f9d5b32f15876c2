# Python and TypeScript auditors stayed ready behind a halted relay

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** The ledger signed a bad asset list. The relay halted, and they saw an idle ledger.

**Cause:** They never asked for `/v1/contradiction`.

**Fix:** They ask each relay after every two seconds without a batch. They halt on evidence that holds and is about their next batch at the latest, unless a stolen key that they have left behind signed it.

**Test:** `clients/python/tests/test_follower_*.py`, `test_it_halts_on_a_relays_evidence_only_if_it_holds_and_is_due`; `clients/typescript/tests/service-*.test.ts`, "halts on a relay's evidence only if it holds and is due".
