# An open tab kept an old trust file

**Found by** a model that tested the pages in Chromium.

**How it showed:** After a change of auditors or keys, sound answers were refused until a reload.

**Cause:** The page fetched `/v1/trust` once.

**Fix:** It fetches it for each check, unless the user has chosen their own.

**Test:** `clients/typescript/tests/page-trust.test.ts`, "an open tab takes up the exchange's new trust file".

**Cost:** One more request for each check.
