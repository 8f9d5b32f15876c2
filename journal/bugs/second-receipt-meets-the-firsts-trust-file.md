# A second receipt was checked by the first one's trust file

**Found by** a model that tested the fixes to the outside auditors and the pages.

**How it showed:** Two receipts from before and after a change of auditors were given to a saved page, each with its trust file. The second got "Too few auditors have cosigned".

**Cause:** The fix for `receipts-replace-the-trust-file` kept whichever trust file came first.

**Fix:** One that came with receipts gives way to the next. One that was chosen or given alone still stays.

**Test:** `clients/typescript/tests/page-trust.test.ts`, "a later receipt is checked…".
