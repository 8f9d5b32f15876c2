# `stream` and `spool drain` exited 1 when only their output failed

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** With a log on a full disk they said "mend a batch", though all was saved or unknown.

**Cause:** A lost line replaced any exit code by 1.

**Fix:** These two keep their codes, and tell of the lost lines on standard error.

**Test:** `an_exit_code_that_tells_an_outcome_does_so_though_nothing_can_be_printed` in `crates/rootbook/tests/commands/unread_output.rs`.
