# The TypeScript auditor stayed ready on a short fork

**Found by** a model that tested the connectors.

**How it showed:** Its relay served other headers for ten batches that it had cosigned, and it reported `ready`.

**Cause:** It asked relays only for its own newest batch, which the fork had not reached.

**Fix:** It compares the newest batch that both have.

**Test:** `clients/typescript/tests/service-*.test.ts`, "a fork that is still short halts it".
