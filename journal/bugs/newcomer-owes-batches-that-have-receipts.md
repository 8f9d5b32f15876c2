# A new key was made to replay all history, though every batch had a receipt

**Status:** fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it showed** `enrol` wrote `needed-from-batch-0` for the next key of a founder that had never started, and for any newcomer while the store was away.

**Cause** A key took on the whole duty of a namesake that had not begun, which since 5e4f5611 reaches back to batch 0. And a feed server gives a batch's cosignatures only if the store answers, so every batch seemed to lack a receipt.

**Fix** An auditor that has not begun no longer matters: `enrol` goes by where receipts have stopped, and counts an auditor there only if all of its slices are cosigned. Without the store it asks for the gaps that servers remember among the newest 50 batches.
To refuse instead would have ended enrolling while the store is away, which works today.

**Test** `a_next_key_owes_no_batch_that_has_a_receipt_even_while_the_store_is_away` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Left open** With the store away, a newcomer still owes all since the last revocation, or all history if no server has read the store since it started, or if receipts lag by 50 batches.
