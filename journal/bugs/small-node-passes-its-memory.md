# A small node takes more than `memory_mib`

**Status:** open

**Found by** a model that read the journal for what it left open.

**How it showed** A proof server with `memory_mib = 200` held 394 to 450 MiB after 400 batches of 20,000 changes. No node was seen to be killed.

**Cause** The setting sizes the store alone, which may take seven eighths of it. The rest of the process has a fixed part: an idle relay, which has no tree, holds about 70 MiB. The allocator also keeps freed memory for five minutes.

**Failed attempts** With `MIMALLOC_PURGE_DELAY=0` the same run held 319 MiB, which is still too much, and every batch then waits for fresh pages.

**Test** `testing/known/known-followers/small-node-passes-its-memory.py`, expected to fail.
