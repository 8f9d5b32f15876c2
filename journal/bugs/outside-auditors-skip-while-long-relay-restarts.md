# The Python and TypeScript auditors skipped batches while a relay restarted

**Found by** a model that tested the connectors.

**How it showed:** One relay said 410 and the one with the longer archive was down for 5 s. They rejoined from later pieces, and never audited the gap.

**Cause:** One relay's 410 was taken for everybody's.

**Fix:** They rejoin only when every relay has said 410, or five minutes after the first did.

**Test:** `clients/python/tests/test_follower_*.py`, `test_it_waits_for_a_silent_relay_before_it_skips_batches`; `clients/typescript/tests/service-*.test.ts`, "waits for a silent relay before it skips batches" and "does not wait for a dead relay for ever".

**Cost:** A dead relay delays a far-behind auditor by five minutes.
