# A trust file given alone as a receipt became the user's own

**Found by** a model that tested the fixes to the outside auditors and the pages.

**How it showed:** A stranger's two "receipts" were given to a saved page in turn. The first was a trust file, and the second was called genuine, in green, "against your own trust file".

**Cause:** `openFiles` took a trust file with no receipt beside it as chosen.

**Fix:** Only "Choose your own trust file" makes a file the user's own. Any other is named in a warning.

**Test:** `clients/typescript/tests/page-trust.test.ts`, "a trust file that is given alone as a receipt is kept…".

**Cost:** A trust file that the user drops on the page gives an amber verdict.
