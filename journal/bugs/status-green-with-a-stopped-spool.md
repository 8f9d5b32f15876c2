# The status page stayed green when the spool stopped

**Found by** a model that tested the pages in Chromium.

**How it showed:** "Ready, and waiting for a batch" was green, however old the root.

**Cause:** The monitor cannot tell a stopped writer from an idle exchange, and assumed the second.

**Fix:** A root over 10 s old is amber. The alert rule has the same limit.

**Test:** `scripts/monitoring/page.mjs`, the idle step.

**Cost:** An idle ledger is amber too.
