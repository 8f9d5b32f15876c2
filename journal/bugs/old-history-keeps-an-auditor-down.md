# A gap in its old history kept an upgraded auditor from starting

**Found by** the upgrade's author, as a known limit.

**How it showed.** If no pin or segment led to an open auditor's newest old delta, it exited at every start, and so cosigned nothing. Its advice was to move all of its history away.

**Cause.** The auditor shared the ledger's rule that a store must lead to the newest batch. But an auditor's store goes on from wherever it ends, since it can ask the ledger.

**Fix.** It moves the runs that it has. If there is none, it keeps the old files in `data/old-history`, and begins anew.

**Test.** `commands/upgrade.rs`: `a_new_auditor_starts_though_nothing_leads_to_its_newest_old_delta`.
