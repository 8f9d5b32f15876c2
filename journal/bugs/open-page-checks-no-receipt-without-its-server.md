# An open page checked nothing once its server was gone

**Found by** a model that tested the fixes to the outside auditors and the pages.

**How it showed:** With the page open and its proof server killed, a receipt got "The proof server did not answer".

**Cause:** The fix for `open-tab-keeps-an-old-trust-file` made every check wait for `/v1/trust`.

**Fix:** If the server is silent and is needed for nothing else, the page uses the file that it gave earlier. It says so, and the verdict is amber.

**Test:** `clients/typescript/tests/page-servers.test.ts`, "an open tab whose server is gone…".
