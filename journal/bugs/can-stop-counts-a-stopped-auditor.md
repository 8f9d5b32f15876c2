# `can-stop` counts an auditor that has just stopped

**Found by** a model that tested changes of members (`members`).

**How it showed.** Asked within 3 s of one auditor's exit, it agreed to stop another, and receipts stopped.

**Cause.** An auditor's last report was believed for 3 s.

**Fix.** Only reports made since the question count.

**Test.** `crates/rootbook/tests/operations/can_stop.rs`, `an_auditor_that_has_just_stopped_is_not_counted`.

**Cost.** For an auditor it waits for the others' next reports, for up to 3 s.
