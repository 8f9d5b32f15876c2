# A proof server that is cut off honours links that have ended

**Status:** fixed, but for what is left

**Found by** a model that held the manual against the code.

**How it showed** The manual made an exception only for a server that reaches neither a member nor the store. But one that was running, and reached the store, also went on showing an ended link's balance.

**Cause** It read the store's control records only at its start.

**Fix** Every 10 s it asks the ledger nodes for later records, as at its start. If most do not answer, or its freshness rounds are failing, it reads the store's. It takes them only if they change how long links last, since those of a restore would shut out a witness.

**A first fix that fell short** It went only by failed rounds, and an idle server holds none. That one showed an ended link's balance for 9 s from the first request, however late that came. The test missed it because it polled with `prove`. Holding a round every 10 s would have mended it too, but each costs a look at the anchor, which a bucket charges for.

**What is left** A server that reaches neither cannot know. It shows only batches that it had, and `links` names it. A lease would end that, but would also end every proof whenever ledger and store are both away.

**Test** `crates/rootbook/tests/commands/links.rs`: `an_idle_proof_server_that_reaches_no_member_learns_of_the_setting_from_the_store`.

**Test of what is left** `testing/known/limits/cut-off-proof-server-honours-ended-links.py`, expected to fail.
