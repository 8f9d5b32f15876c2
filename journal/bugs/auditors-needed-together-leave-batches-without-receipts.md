# Founding auditors that receipts need only together join afresh if they start late or are emptied

**Status:** fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** Founding auditors that receipts need only together join afresh if they start late or are emptied, so earlier batches get no receipt.

**Cause** An empty auditor owed old batches only if `Trust::needs` held, which is true only of one that is indispensable alone.

**Fix** That guess is gone, in all three auditors. Each owes every batch from the one that the trust file names for it, or else from batch 0, and goes on where it left off if it has cosigned since. So `init` marks no founder any more.

**Test** `a_late_founder_begins_at_batch_0_and_goes_on_where_it_left_off_once_emptied` in `crates/follower/tests/auditor/skipping.rs`, and `a_successor_that_is_enrolled_separately_and_a_late_founder_begin_where_receipts_stopped` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** No auditor joins afresh. One that has cosigned nothing in its present form and range replays all that is kept from its batch on, and needs the store for that. That is all of the history for a founder, and for one that was enrolled by an earlier release or while the ledger was down. To spare it that, enrol a next key for it.
