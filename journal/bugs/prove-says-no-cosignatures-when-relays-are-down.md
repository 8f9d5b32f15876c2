# Silent relays were taken for missing cosignatures

**Found by** a model that tested the history.

**How it showed** `prove --id` said that a cosigned batch had no receipt.

**Cause** Every error from a relay became an empty list, and ledger nodes were not asked.

**Fix** Ledger nodes and pins are asked next. A shortfall names whoever did not answer.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `with_the_relays_down_a_ledger_node_has_the_cosignatures_or_the_silence_is_named`.
