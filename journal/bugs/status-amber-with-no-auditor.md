# The status page was only amber with no auditor

**Found by** a model that tested the pages in Chromium.

**How it showed:** With every auditor of an idle ledger stopped, it named one, in amber.

**Cause:** Only a root that waited for cosignatures turned the page red.

**Fix:** The monitor holds the auditors that run against the trust file, as `can-stop` does, and gives `can_cosign` in `status.json`.

**Test:** `scripts/monitoring/page.mjs`, the step that stops three auditors of six.
