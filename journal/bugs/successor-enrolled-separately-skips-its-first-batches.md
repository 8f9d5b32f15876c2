# A successor that is enrolled after `revoke --last-batch` skips the batches in between

**Status:** fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** A successor that is enrolled after `revoke --last-batch` skips the batches in between, which may get no receipt.

**Cause** `enrol` gave it a `needed-from-batch` at the newest batch, past its `from-batch`, and the later of the two counts. It came with e06231bd.

**Fix** `enrol` asks the feed servers where receipts have stopped, both at the end and just after each revoked key's last batch, and names that batch.

**Test** `a_successor_that_is_enrolled_separately_and_a_late_founder_begin_where_receipts_stopped` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** A batch of which no server tells counts as one without a receipt, so a newcomer that is enrolled while the store is away may replay more than it must.
