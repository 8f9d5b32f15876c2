# The TypeScript auditor synced twice for each batch of a backlog

**Found by** CI, where `delivers every cosignature that it makes during one post` failed now and then. A model that reviewed the checks traced it.

**How it showed** The test timed out before batch 120 on a busy disk. With each sync replaced by a pause, it passed at 100 ms, in 27.7 s, and failed at 135 ms.

**Cause** Each batch was saved by itself, with a sync of the file and one of its folder. Both block the process, and the test has 242 of them in 30 s.

**Fix** After a save of 50 ms or more, the batches that are accepted in as long again share the next. Their cosignatures wait for it. The test, unchanged, then took 4.5 s at 135 ms and 5.2 s at 500 ms.

**Failed attempts** Saving only the last header of each group. `a fork that is still short halts it after a restart` then failed with slow syncs, so every header is kept.

**Test** `on a slow disk a backlog shares its saves, and no cosignature leaves before its own` in `clients/typescript/tests/service-*.test.ts`.

**Cost** On such a disk a cosignature may wait for as long as one save takes. If a fork is noticed in that time, the waiting ones are never sent.
