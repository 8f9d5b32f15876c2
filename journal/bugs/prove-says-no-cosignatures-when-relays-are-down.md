# Silent relays were taken for missing cosignatures

**Found by** a model that tested the history.

**How it showed** `prove --id` said that a cosigned batch had no receipt.

**Cause** Every error from a relay became an empty list, and ledger nodes were not asked.

**Fix** Ledger nodes and pins are asked next. A shortfall names whoever did not answer.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `an_old_batch_has_a_statement_and_receipts_wherever_its_cosignatures_are_kept`.
