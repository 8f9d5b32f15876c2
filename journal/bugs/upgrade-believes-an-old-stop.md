# A second try at the upgrade did not wait for machines that had sent in the first

**Found by** a model that reviewed the upgrade.

**How it showed.** A relay's machine sent its history, the upgrade was given up, and the old programs ran on. At the next try the store was founded without waiting for that relay, with a gap where only it had the deltas.

**Cause.** The note that a server is stopped and has sent everything lasted for ever.

**Fix.** It counts only while no note or disk shows a later batch. A machine that waits still holds its disks' locks, so it renews the note. One that lags and did not wait must run again.

**Rejected.** A lifetime for notes, which would rest on the clocks of several machines.

**Test.** `commands/upgrade.rs`: `a_server_that_has_run_again_since_it_sent_is_waited_for`.
