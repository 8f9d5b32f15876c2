# A proof server that is cut off honours links that have ended

**Status:** fixed, but for what is left

**Found by** a model that held the manual against the code.

**How it showed** The manual made an exception only for a server that reaches neither a member nor the store. But one that was running, and reached the store, also went on showing an ended link's balance.

**Cause** It read the store's control records only at its start.

**Fix** Every 10 s it asks the ledger nodes for later records, as at its start. If most do not answer, or its freshness rounds are failing, it reads the store's. It takes them only if they change how long links last, since those of a restore would shut out a witness.

**A first fix that fell short** It went only by failed rounds, and an idle server holds none. That one showed an ended link's balance for 9 s from the first request, however late that came. The test missed it because it polled with `prove`. Holding a round every 10 s would have mended it too, but each costs a look at the anchor, which a bucket charges for.

**The lease** Where links expire, a server goes by the setting for 30 s after it has heard most ledger nodes, or has read every record in the store. After that, and at its start, it honours only links under a minute old, and says 503 for the rest. A `links --last` that shortens the time and misses a proof server sees that the store has the record, and then waits a minute. The cost is that older links stop while both the ledger and the store are away.

**What is left** Where links lasted for ever, a server that reaches neither cannot know. In one history all the others are down, and a link must work. In the other they are up, and the links were ended. It hears the same in both, and no token dates the request. It shows only batches that it had, and `links` names it.

**Test** `crates/rootbook/tests/commands/links.rs`: `an_idle_proof_server_that_reaches_no_member_learns_of_the_setting_from_the_store`. `crates/follower/src/prover/tests/tokens.rs`: `a_server_that_hears_neither_most_ledger_nodes_nor_the_store_honours_only_new_links`.

**Test of what is left** `testing/known/limits/cut-off-proof-server-honours-ended-links.py`, expected to fail.
