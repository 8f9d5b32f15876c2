# The benchmark submitted CSV files out of order on a busy machine

**Found by** a model that tested the fixes to the rollback check, after a test had failed once under load.

**How it showed** With `bench cluster --csv` on one core, `submit` said "it must follow id 17, but the last saved id is 16".

**Cause** A `submit` was started at each close, even while the one before had yet to reach the ledger.

**Fix** It starts once the batch before is saved. That wait is on the clock.

**Test** `crates/rootbook/tests/bench.rs`: `every_form_and_shape_of_traffic_gives_the_models_books`. On one busy core it failed 2 runs of 12 without the fix.
