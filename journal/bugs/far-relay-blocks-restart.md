# A relay 380 ms away was never heard after a restart

**Found by** a model that tested the commit path.

**How it showed** After all nodes restarted, the ledger had no answer from auditors that were running.

**Cause** A call had `canvass_ms`, 1 s, but a first call takes three round trips, and a time-out dropped the connection.

**Fix** Each call of the rollback check has at least 2 s.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `a_relay_whose_first_answer_takes_three_long_round_trips_is_heard`.

**Cost** A round takes 2 s while a server is silent.
