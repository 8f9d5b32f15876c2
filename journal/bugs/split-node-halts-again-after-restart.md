# A split node halted again after each restart

**Found by** a model that tested the followers' known issues.

**How it showed** A bit flipped in a worker's memory. Its head halted on the same batch after every restart.

**Cause** Workers keep their trees while their head restarts.

**Fix** A head whose result was wrong has its workers rebuild their slices.

**Test** `crates/ledger/tests/cluster/split.rs`: `a_worker_that_computes_wrongly_halts_its_node_until_that_is_restarted`.
