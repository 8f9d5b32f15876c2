# The packaged submitter shut the exchange's writer out

**Found by** a model that tested the operator's tools (`operator-tools`).

**How it showed:** Every `spool add` by a member of the group got "Permission denied". By reading, the submitter and the monitor also never saw a new `trust.json`.

**Cause:** The unit's umask closed `saved/` to the group. Both units bind `trust.json` as one file.

**Fix:** The umask is 007, and the package mends an existing `saved/`. `rootbook-trust.path` restarts both units when that file changes.

**Test:** `the_packages_submitter_leaves_the_spool_open_to_its_group_and_takes_up_a_new_trust_file` in `crates/rootbook/tests/commands/spool_faults.rs`. It only reads the units, which have not been run under systemd since.
