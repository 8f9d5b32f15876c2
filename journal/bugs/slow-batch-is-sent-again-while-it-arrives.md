# A batch was sent again while it was still arriving

**Found by** a model that read the Rust client, as a lead.

**How it showed** On a link that needed over 20 s for one chunk, every attempt was broken off, and the batch was never saved.

**Cause** An attempt had 20 s from the batch's close. Python's had 20 s from when the socket took the last byte. Buffers hide from both whether bytes still move.

**Fix** A ticket lists the submits that the leader is reading. After 20 s both libraries ask, and wait on if theirs is listed. The leader drops a request that is silent for 10 s.

**Not kept** Asking every 2 s, with no other limit. An earlier release lists nothing, so a lost request to it would have waited for ever.

**Test** `a_batch_that_is_still_arriving_is_not_sent_again` in `crates/ledger/tests/cluster/uploads.rs`, and `test_a_slow_batch_is_sent_again_only_if_the_leader_is_not_reading_it` in `clients/python/tests/test_submitting.py`.

**Cost** A lock and a small allocation for each request. A connection that dies just before the 20 s are up is noticed 20 s later.
