# A hand-written pipeline was told that a saved batch was rejected

**Found by** a model that read the journal and the rules for [what earlier fixes had left](five-narrow-false-rejections.md). The model that fixed it found the second way.

**How it showed** A submit was told `saved`, and the batch behind it `after_rejected`, in two ways:

- `outcome` ended the submit, and another saved the same rows, so that it was a repeat.
- The submit was saved, and another writer's rows for that id were rejected before the next batch came.

**Cause** The rules hold the earlier submit's ticket against its id's fence, and do not know what that submit was told.

**Fix** The leader knows when a pipelined close may meet such a fence: one stands, or a recent close of that id has other rows. It then waits for the commands under way. If the named submit was saved, and no attempt of it or of one before it was rejected, the leader logs a ticket that passes every fence. No rule changes.

**Not chosen** Another rule would make old logs replay differently, or halt a node beside those of the last release. The saved rows' digest alone does not show that the named submit was saved: its rejection is remembered only among the newest 64.

**Test** `crates/ledger/tests/cluster/reasons.rs`: `a_batch_follows_an_ended_submit_that_is_saved_as_a_repeat` and `another_writers_rejection_passes_down_its_own_pipeline_alone`. `a_pipelined_batch_is_not_told_that_a_saved_one_was_rejected` now expects `saved`, where the Rust client said unknown. `a_late_copy_that_is_saved_as_a_repeat_does_not_hide_its_submits_rejection` guards the other side.

**Cost** Such a close waits for up to one commit, so two writers that race for the same ids do not overlap their batches. Any other pipelined close costs a look at 32 ids.

**Limits** If one attempt is rejected and a later one is a repeat, the batch behind still gets `after_rejected`. The ledger did reject that submit, and cannot know which answer the client has. The leader also goes by its newest 64 results, so it spares no batch that comes later than that behind a submit whose answer the client has not read.
