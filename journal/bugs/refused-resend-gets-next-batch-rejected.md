# A refused resend got another writer's next batch rejected

**Found by** a model that tested the exchange's tools.

**How it showed** Id 1 was resent with the wrong file, and a sound id 2 got `after_rejected`.

**Cause** That rejection fences the saved id, and id 2 quoted its own older ticket for it.

**Fix** A ticket names the last saved id. A batch that knows its predecessor to be saved quotes a ticket that no fence stops. One that is sent before that is known took [a later fix](five-narrow-false-rejections.md).

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_refused_resend_does_not_stop_another_writers_next_batch`; `clients/python/tests/test_open_batches.py`, `test_a_refused_resend_does_not_stop_the_next_batch`.
