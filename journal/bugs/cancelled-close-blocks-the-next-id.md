# A cancelled close blocked the next id in Python

**Found by** a model that tested the connectors.

**How it showed** After a `close()` was cancelled before its first step, every submit behind that id timed out.

**Cause** Its place was given up in the `finally` of a coroutine that never started.

**Fix** A wrapper gives it up however the call ends. An interrupted `Exchange.open_batch` aborts its batch.

**Test** `clients/python/tests/test_open_batches.py`, `test_a_close_that_is_cancelled_before_it_runs_holds_nobody_up`.
