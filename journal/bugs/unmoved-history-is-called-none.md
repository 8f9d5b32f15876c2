# An auditor whose old history was not moved yet was told that it had kept none

**Found by** a model that upgraded real clusters of earlier releases.

**How it showed.** Before and during the move, `totals --auditor --offline` said "this auditor has kept no history", and to set `history_days`.

**Cause.** It looked only at `data/history`.

**Fix.** With old files there, it says how to move or read them.

**Test.** `commands/upgrade.rs`: `a_new_auditor_opens_its_old_history_whole`.
