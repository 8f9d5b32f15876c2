# One slow clock and one dead node dated batches early

**Found by** a model that tested earlier testers' leads.

**How it showed** Of three nodes, one was an hour slow and one was down. A batch was dated an hour before its close.

**Cause** With a clock unknown, the earliest possible median was taken for the median.

**Fix** Each node carries the last median forward on its monotonic clock, and moves it only as far as the clocks that answer demand. A leader that has not heard two right clocks since its own start still takes the earliest, since a date that is too late can never be taken back.

**Test** `crates/ledger/tests/cluster/clocks.rs`: `one_slow_clock_dates_no_batch_early_while_another_node_is_down`.
