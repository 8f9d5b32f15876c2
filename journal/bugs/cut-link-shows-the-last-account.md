# A link cut after its # showed the account before it

**Found by** a model that tested the pages in Chromium.

**How it showed:** In a tab that showed one account, another's link that ended at `#` showed the first again, in green.

**Cause:** `location.hash` is empty for a bare `#`, which the page took for no link.

**Fix:** Any address with a `#` is a link.

**Test:** `clients/typescript/tests/page-links.test.ts`, "a link that is cut just after its # does not show the account before it".
