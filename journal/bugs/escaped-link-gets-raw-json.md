# A link with an escaped # got raw JSON

**Found by** a model that tested the pages in Chromium.

**How it showed:** A link whose `#` had become `%23` gave "no such method and path".

**Cause:** The link arrived as a path.

**Fix:** The proof server redirects such a path to the page, which calls the link damaged and says that its key was sent.

**Test:** `clients/typescript/tests/page-links.test.ts`, "a link whose # was escaped is called damaged, and leaves the address bar".
