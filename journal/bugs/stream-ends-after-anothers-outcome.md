# `stream` exits 2 at a restart, if another machine has asked about its next id

**Found by** a model that tested the faults that the project had admitted.

**Trigger** `outcome` from the operator's folder, and two seconds later a restart of the ledger nodes, as `stream` is given that batch.

**How it shows** `stream` stops with the outcome unknown, though the batch was written well after the question.

**Cause** A restarted leader cannot date the fence, and only the asker's folder has a note of it (`crates/client/src/folder/fence_notes.rs`).

**Fix** An idle `stream` asks twice a second whether the id after its last is fenced, and notes the fence as the asker's machine does.

**What remains** It still stops if the ledger goes down within half a second of the question, since the batch may then have begun first. So it does if the writer skips ids.

**Cost** Two small calls a second while idle.

**Test** `an_idle_stream_dates_the_fence_that_another_machine_raised` in `crates/rootbook/tests/commands/stream.rs`, seen to fail without the fix.
