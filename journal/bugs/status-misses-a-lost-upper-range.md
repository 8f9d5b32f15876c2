# The status page was amber while half of the users got no proof

**Found by** a model that tested the clients and connectors.

**How it showed** A whole proof server died, and one for slices 0-31 was left. The page spoke of it as of a spare.

**Cause** The page guessed the last slice from the servers' ranges, [as the monitor once did for auditors](status-counts-half-an-auditor.md).

**Fix** The monitor knows the number of slices, and gives `can_prove` in `status.json`.

**Test** `scripts/monitoring/page.mjs`, where `prover-1` is killed.

**Cost** While no relay or ledger node of this release answers, the page can tell only whether any proof server does. A model that reviewed the fix showed that with a monitor that was upgraded before the nodes. The changelog has it restart after them.
