# `unpin` dropped the only base

**Found by** a model that reviewed the fixes for [lost bases](restored-ledger-keeps-no-base.md) and [slow ledgers](slow-ledger-proof-server-needs-the-ledger.md). The model that fixed it found the second case, by reading.

**How it showed** Every pin was lost, and the ledger ordered a base. `unpin` of that batch exited 0, and the batches up to the next base could no longer be rebuilt. And if a pin of the exchange's led to the newest batch, no base was ordered at all, so the end of that pin lost the same batches.

**Cause** The ledger's order was merged with the exchange's, so a withdrawal ended both. Any pin counted as a base, however soon it could end.

**Fix** `Orders` keeps the order for a base beside the exchange's, and a batch stays until both have ended. A ledger node that looks for a base passes over pins that only the exchange's order keeps. No format changes.

**Test** `crates/rootbook/tests/commands/past/bases.rs`: `a_base_outlasts_a_pin_and_unpin_of_its_batch` and `a_pin_that_the_exchange_can_end_stands_in_for_no_base`.

**Cost** `unpin` cannot free a base's room, and one more base may be ordered beside a pin that would have served.

**Limits** If every node loses its orders but not its pins, nothing says which pin was the base, and `unpin` ended it. That is [mended too](unpin-ends-a-pin-that-no-base-replaces.md).
