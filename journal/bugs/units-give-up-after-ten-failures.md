# The systemd units gave up after ten failures

**Found by** a model that listed the manual's promises.

**How it showed** By reading: a disk that failed for over 20 s left a node down until somebody ran `systemctl reset-failed`, though nobody need act once a fault ends.

**Cause** The units limited their starts. A failed assertion on a file ended the restarts too, and a node that another program stopped with SIGTERM exited 0 and was not restarted.

**Fix** The node, the spool and the monitor always restart, with no limit and no assertion.

**Test** `crates/rootbook/tests/commands/spool_faults.rs`, `the_packages_services_are_started_again_however_often_they_stop`. It only reads the units. `packaging/under-systemd/guest` has the same check under systemd, and has not been run since.

**Cost** A node with a faulty `node.toml`, or a removed one that is still enabled, logs its error every 2 s until it is mended or disabled.
