# A file chosen as a receipt replaced the user's trust file

**Found by** a model that tested the pages in Chromium.

**How it showed:** Another ledger's receipt, chosen with that ledger's renamed trust file, was called genuine "against your own trust file".

**Cause:** `openFiles` took up any trust file among the receipts.

**Fix:** Such a file counts only in a saved page that has none, or only one that came with receipts. The verdict says so and is not green. Otherwise the page says that it was not used.

**Test:** `clients/typescript/tests/page-trust.test.ts`, "a trust file among the receipts replaces none that is in use…".

**Cost:** On a served page, a trust file must be given to its own button.
