# A feed server takes a lost object for the store's end, so an auditor that restarts skips kept batches

**Found by** a model that tested the newest fixes.

**Trigger** One lost object, and a stop long enough for the ledger's pieces to pass. The Rust auditor must also have lost a segment.
The script deletes the packed batches' own objects, in the control too, to stand in for the sweep. The sweep was not seen to do that.

**How it shows** If the store lacks one file of fronts when an auditor returns, the auditor skips kept batches for good, though every delta is there and the file comes back.

**Cause** Crates/feed/src/server/stored_pieces.rs. `open_nearest` takes any `Missing` for "the store ends before that", and answers 200 with the
store's LAST batch. Each auditor reads that as "nothing earlier is kept", and takes the ledger's piece.

**Fix** The last batch stands in only if the store ends before the one asked for. A lost, damaged or unreadable object gives 503 for 30 s, in which it may be mended.
After that the server searches for the first later batch that it can give, so only the batches that need the object are skipped. A store that does not answer is waited for without end.

**Cost** A returning auditor waits 30 s for each such object. One that is put back later than that comes too late for this auditor. Waiting for ever would leave every new batch without its cosignature.

**Test** `a_lost_object_is_waited_for_and_then_costs_a_piece_only_the_batches_that_need_it` in `crates/feed/tests/feed/past.rs`. Without the fix it got the last batch at once.
