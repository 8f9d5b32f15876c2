# No rows were called different from no rows

**Found by** a model that tested the exchange's tools.

**How it showed** An empty batch of balances, resent through `stream`, was rejected.

**Cause** A header's mark includes the kind, which no rows show.

**Fix** The leader compares an empty repeat with the other kind too, and answers without the log, so old logs replay as before.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `no_rows_are_the_same_rows_in_either_kind`.
