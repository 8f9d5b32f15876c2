# Python raised on a saved batch once the main thread had returned

**Found by** a model that tested the clients.

**How it showed** A worker thread's batches were saved, but each call raised `RuntimeError`, and `seen` was never written.

**Cause** Python shuts executors down when the main thread ends, and both writing `seen` and looking up names used one.

**Fix** Both run on a plain thread.

**Test** `clients/python/tests/test_submitting.py`, `test_a_thread_can_submit_after_the_main_thread_has_returned`.

**Cost** A thread is started for each saved batch.
