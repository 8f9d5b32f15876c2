# The page hid spaces in an account

**Found by** a model that tested the clients and connectors.

**How it showed:** An absence for "1001 " looked like one for "1001".

**Cause:** `quoted` left every U+0020 as it was.

**Fix:** A space at either end, or beside another, is spelled out.

**Test:** `clients/typescript/tests/page-results.test.ts`, "spaces that could not be seen in an account are spelled out".
