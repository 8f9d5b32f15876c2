# The scrub begins each large span anew at every start, so it may never mend the span's end

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** One bad bit, and ledger nodes that restart often. A recent span at full load is some 330 GB of batches before its blocks are begun: over 11 hours at 8 MiB/s, and 4 and 16 times as long on the other ranks. Mild.

**How it shows** The scrub begins each large span at its first batch after every start, so restarts that come sooner than one span's reading keep it from the rest for ever.

**Cause** `Scrub::plan` (`crates/archive/src/keeper/scrubbing.rs`) rotates only whole chapters, and `Pass::read_deltas` (`crates/archive/src/verifying.rs`) reads a chapter in one fixed order, with the large block and snapshots last.

**Fix** The scrub notes its place in `data/scrub-place` once a minute, and goes on from there. A random start within each span was tried first, but with it the script's 15 restarts still missed the batch.

**What is left** One block or snapshot is still read from its start, which takes hours for a large block at full load.

**Test** `crates/archive/tests/history/scrubbing.rs`: `passes_that_restarts_cut_short_still_come_to_the_end_of_a_span`.
