# An auditor could not prove a pin that had outlived its delta

**Found by** a model that tested the history.

**How it showed** `prove --auditor` found 0 cosignatures, though the pin held them.

**Cause** It asked only the relays, which drop cosignatures with the deltas.

**Fix** Receipts and statements share one search: relays, then ledger nodes, then pins.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `an_auditor_proves_a_batch_whose_cosignatures_only_its_pin_has`.
