# A feed server takes a lost object for the store's end, so an auditor that restarts skips kept batches

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** One lost object, and a stop long enough for the ledger's pieces to pass. The Rust auditor must also have lost a segment.
The script deletes the packed batches' own objects, in the control too, to stand in for the sweep. The sweep was not seen to do that.

**How it shows** If the store lacks one file of fronts when an auditor returns, the auditor skips kept batches for good, though every delta is there and the file comes back.

**Cause** Crates/feed/src/server/stored_pieces.rs. `open_nearest` takes any `Missing` for "the store ends before that", and answers 200 with the
store's LAST batch. Each auditor reads that as "nothing earlier is kept", and takes the ledger's piece.

**Fix** The last batch stands in only if the store ends before the one asked for. A lost, damaged or unreadable object gives 503 until it is mended. The auditor's status shows the refusal, which for lost fronts names the batch's own object.
So an auditor waits for it, as it does for a lost delta. Only a proof server asks with `skip=true`, and after 30 s gets the first later batch that can be given.

**A first fix that fell short** gave that later batch to auditors too, so that new batches would not go without their cosignatures. But an object that was put back after 30 s came too late. Waiting only delays receipts, and skipping loses them.
To skip and go back later would need a second tree, or an auditor that un-accepts batches, in three programs. It was not built.

**Cost** Until the object is put back, that auditor cosigns nothing. If no backup has it, the operator gives up the batches that need it, by setting `auditors_may_skip` on the relays until the auditor has joined.
The first advice was to enrol a successor after the newest batch. A model that tested this fix found that one which starts over 100 batches later waits for the same object.

**Tests** `an_auditor_is_never_led_past_a_lost_or_damaged_object` in `crates/feed/tests/feed/past.rs`, with `the_operator_can_let_auditors_past_a_lost_object`, and `an_auditor_that_awaits_a_lost_object_names_it_and_a_successor_can_begin_past_it` in `crates/rootbook/tests/commands/replacing_auditors.rs`.
