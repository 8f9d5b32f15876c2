# A result that was left open never aged

**Found by** a model that tested the pages in Chromium.

**How it showed:** A day later it still said "Up to date".

**Cause:** Its age was worked out once.

**Fix:** A fresh result looks at the clock each second, and turns to a warning when its batch is ten minutes old.

**Test:** `clients/typescript/tests/page-results.test.ts`, "a result that is left open is doubted once it is old".
