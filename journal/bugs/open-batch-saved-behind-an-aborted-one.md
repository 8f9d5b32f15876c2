# Python saved an open batch behind an aborted one

**Found by** a model that tested the connectors.

**How it showed** Batch 1 was aborted and sent with other rows. Batch 2, closed meanwhile, was saved.

**Cause** Any newer submit of the id stood in for the predecessor.

**Fix** Only the same rows do, and only while the first has no outcome.

**Test** `clients/python/tests/test_open_batches.py`, `test_other_rows_do_not_stand_in_for_an_aborted_batch`.
