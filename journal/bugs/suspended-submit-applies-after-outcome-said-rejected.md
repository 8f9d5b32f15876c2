# A suspended submit was saved after `outcome` said `rejected`

**Found by** a model that tested reports of earlier faults.

**How it showed** Its machine slept through the question, and it passed for younger than the fence.

**Cause** Its age was by the monotonic clock, which stands still meanwhile.

**Fix** Both libraries add what the wall clock has gained to the submit's greatest age. A fence within that doubt makes it `unknown`, with no close sent. If every clock of the machine stands still, nothing there can tell.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_submit_that_slept_through_the_question_is_not_saved`; `clients/python/tests/test_submitting.py`, `test_a_submit_that_slept_through_outcome_is_not_saved`.

**Cost** A wall clock that is set forward can make a submit of a fenced id `unknown`.
