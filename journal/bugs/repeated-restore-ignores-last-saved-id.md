# A repeated restore ignored `--last-saved-id`

**Found by** a model that tested the operator's tools (operator).

**How it showed.** After a failed run with id 5, a run with id 4 restored id 5.

**Cause.** A run reused the earlier run's copy, whose batches from a log then passed for published.

**Fix.** Each run copies afresh. A copy is kept only from the moment that the old disks are set aside, when it has passed every check and is the only source of their batches.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_second_run_takes_nothing_on_the_first_runs_word`. `a_second_run_has_the_batches_of_a_disk_that_the_first_has_set_aside` covers the kept copy.

**Cost.** A rerun copies and fetches again, and needs its sources again.
