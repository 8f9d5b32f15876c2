# Restarted Python and TypeScript auditors joined a fork

**Found by** a model that tested the connectors.

**How it showed:** They had cosigned batch 30. After a restart they replayed another history of batches 6 to 15 without halting.

**Cause:** They stored only their last header.

**Fix:** They store the last 100, and compare a relay's head and pieces with them as they join.

**Test:** `clients/python/tests/test_follower_*.py`, `test_after_a_restart_a_fork_that_is_still_short_halts_it`; `clients/typescript/tests/service-*.test.ts`, "a fork that is still short halts it after a restart".

**Cost:** Each batch writes about 36 kB, not under 1 kB.
