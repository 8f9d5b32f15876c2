# The status page was amber while a split ledger could save nothing

**Found by** a model that tested the clients and connectors.

**How it showed** Each of the two nodes that did not lead lost a worker. No batch was saved, yet the leader was `ready`, the page was amber, and the guide blamed the exchange.

**Cause** The page and the guide asked only whether the leader was `ready`.

**Fix** Both also ask whether most ledger nodes are. `cluster_leaders` still counts that leader, so the alert that fires is `NoNewRoot`, and `submit` still gives the last node's answer as its cause.

**Test** `scripts/monitoring/page.mjs`, which changes those nodes' states in a real survey.

**Cost** The page is red while most ledger nodes lack the signing key, though the one that has it can go on.
