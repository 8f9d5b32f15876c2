# A head from before a change of workers never rejoined

**Found by** a model that tested changes of members.

**How it showed** Put back to a snapshot, it fetched the new roster and stayed `joining`.

**Cause** Its workers are fixed at its start, and it waited for them for ever.

**Fix** It exits once the roster drops one of them, so that its service manager starts it on the new ones.

**Test** `crates/ledger/tests/cluster/split.rs`: `a_head_whose_workers_leave_the_roster_exits_to_be_started_on_the_new_ones`.
