# A saved page called another ledger's receipt genuine

**Found by** a model that tested the pages in Chromium.

**How it showed:** After the user had dropped their own receipt and trust file, another ledger's pair passed too.

**Cause:** The fix for [a second receipt](second-receipt-meets-the-firsts-trust-file.md) let each enclosed trust file replace the last.

**Fix:** The first stays. A later one counts only for the receipts that it came with, and only if the first finds them signed by its ledger. Comparing ids is not enough, since anybody can copy one.

**Test:** `clients/typescript/tests/page-trust.test.ts`, "another ledger's receipt is called that…" and "a later receipt is checked…".
