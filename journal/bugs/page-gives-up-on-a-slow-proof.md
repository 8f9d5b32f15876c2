# The page gave up on a slow proof

**Found by** a model that read the followers' code.

**How it showed:** A batch that took over 20 s to prove from disk could not be checked in the page.

**Cause:** Every request had the same 20 s.

**Fix:** As `prove` does, the page waits up to ten minutes for a proof while `/healthz` answers.

**Test:** `clients/typescript/tests/page-servers.test.ts`, "a slow proof is awaited for as long as the server is alive".

**Cost:** A server that goes silent is reported after 40 s, not 20.
