# A long pipeline in Rust starved itself

**Found by** a model that tested the exchange's tools.

**How it showed** Of 4,000 submits begun at once, at most one was saved.

**Cause** Each asked for its ticket at once, and they took all of the member's connections.

**Fix** A submit waits for the one eight places ahead to end. While the pipeline moves, that wait uses up no patience.

**Test** `crates/ledger/tests/cluster/pipelines.rs`, `a_long_pipeline_takes_few_connections_and_waits_as_long_as_it_moves`.
