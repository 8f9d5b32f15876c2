# An open auditor's own history stops packing at a lost batch that the ledger no longer keeps

**Status:** fixed

**Found by** a model that read the code.

**How it showed** In a test, no block was made after the lost batch, so nothing could expire.

**Cause** Only a start looked for the last sound batch, and ended the run there.

**Fix** The auditor also does so when the ledger says that a batch which it must mend is gone. On a short disk its history now has [a reserve](full-bucket-takes-no-shorter-retention.md) too, for the floor's snapshot.

**Test** `crates/rootbook/tests/commands/own_history.rs`: `it_packs_on_past_a_batch_that_it_has_lost_and_the_ledger_no_longer_keeps`.
