# `check` passed a lost `accepted` or pin slice, and damaged totals

**Found by** a model that reviewed the fixes to the replica.

**How it showed** `check` exited 0 in each case.

**Cause** A lost file looked like one that was yet to be written, and nothing read `totals`.

**Fix** `owner` is written only after the first accepted header, and an empty file marks a pin that is whole, so each shows what was there. `totals` must open its header, and that must be the accepted one.

**Test** `crates/follower/tests/auditor/damage.rs`, `a_check_misses_the_accepted_headers_only_of_a_node_that_has_joined`. `crates/rootbook/tests/commands/offline.rs`, `check_names_an_auditors_damaged_totals`. The test of a damaged pin in `crates/rootbook/tests/commands/past.rs`.

**Cost** A pin that an older release wrote, or whose mark a crash took, can still lose a slice unseen by `check`. The running node finds and mends that. `blinders` is not checked, since that needs the tree.
