# A late copy of `outcome` fenced a later submit

**Found by** a model that tested the core.

**How it showed** The first attempt of a question arrived after the second was answered, and a batch begun since was `fenced`.

**Cause** Every copy raised a new fence.

**Fix** Each attempt quotes a fresh ticket. If the id has been asked about since, the leader raises no fence and says `retry`. It must not say `rejected`, since that other fence may be older than a submit which this question has to end.

**Test** `clients/python/tests/test_submitting.py`, `test_a_late_copy_of_a_question_ends_no_later_submit`.

**Cost** Of two who ask about one id at once, one may ask twice.
