# A Python open batch overtook an earlier submit

**Found by** a model that tested earlier leads.

**How it showed** Closed at once behind `create_task(submit(...))`, it got `not_after`.

**Cause** `submit` entered the queue only when its coroutine first ran.

**Fix** It enters at the call.

**Test** `clients/python/tests/test_open_batches.py`, `test_an_open_batch_does_not_overtake_a_submit_whose_task_has_not_run`.
