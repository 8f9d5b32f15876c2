# Restarted Python and TypeScript auditors dropped their since

**Found by** a model that tested the connectors.

**How it showed:** After a restart that skipped nothing, no statement of totals could be made for earlier batches.

**Cause:** `since` always came from the pieces.

**Fix:** If no piece is later than the stored stretch, and the form and range are the same, its `since` is kept.

**Test:** `clients/python/tests/test_follower_*.py`, `test_a_restart_that_skips_nothing_keeps_its_since`; `clients/typescript/tests/service-*.test.ts`, "a restart that skips nothing keeps its since".
