# A link that named a batch hid that the server was stale

**Found by** a model that tested the fixes to the outside auditors and the pages.

**How it showed:** With the ledger stopped, a link with `batch=1` showed its balance with no warning.

**Cause:** The page read `stale` only for the newest batch and for saved receipts.

**Fix:** It warns that the server is stale, and that the proof holds for the batch all the same.

**Test:** `clients/typescript/tests/page-outages.test.ts`, "with the ledger down the answer is stale…".
