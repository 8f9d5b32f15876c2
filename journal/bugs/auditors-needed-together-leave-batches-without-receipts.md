# Founding auditors that receipts need only together join afresh if they start late or are emptied

**Status:** open

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** Founding auditors that receipts need only together join afresh if they start late or are emptied, so earlier batches get no receipt.

**Cause,** by reading: `with_needed_founders` and `find_owed` go by `Trust::needs`, which holds only for an auditor that is indispensable alone.

**Test** `testing/known/operator/auditors-needed-together-leave-batches-without-receipts.py`, expected to fail.
