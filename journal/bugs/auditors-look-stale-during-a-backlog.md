# Every auditor looked stale during a backlog

**Found by** a model that watched the status page in Chromium while a spool caught up.

**Cause:** Lag was counted in batches. An auditor reports twice a second, so at 50 batches a second its last report is up to 25 behind, though the auditor is not.

**Fix:** The monitor calls an auditor stale only if it lacks a batch that the ledger had two surveys ago.

**Test:** `scripts/monitoring/page.mjs`, at "A backlog comes far faster than auditors report".

**Cost:** One that really falls behind shows up to two seconds later. `status` takes one look, so it still counts batches.
