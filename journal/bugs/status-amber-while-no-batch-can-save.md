# The status page was amber while a split ledger could save nothing

**Found by** a model that tested the clients and connectors.

**How it showed** Each of the two nodes that did not lead lost a worker. No batch was saved, yet the leader was `ready`, the page was amber, and the guide blamed the exchange.

**Cause** The page and the guide asked only whether the leader was `ready`.

**Fix** The guide also asks whether most ledger nodes are. The page is red if no majority is, and a node that runs lacks a worker. `cluster_leaders` still counts that leader, so the alert that fires is `NoNewRoot`, and `submit` still gives the last node's answer as its cause.

**Failed attempt** The page was red whenever most were not ready. A model that reviewed that showed a false alarm while a ledger of one grew to three, and none for a ledger of two.

**Test** `scripts/monitoring/page.mjs`, which changes those nodes' states in a real survey.

**Cost** While a split ledger of one grows, the page is red from the start of a new head until that of its workers.
