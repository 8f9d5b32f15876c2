# A proof server that is cut off honours links that have ended

**Status:** fixed, but for what is left

**Found by** a model that held the manual against the code.

**How it showed** The manual made an exception only for a server that reaches neither a member nor the store. But one that was running, and reached the store, also went on showing an ended link's balance.

**Cause** It read the store's control records only at its start.

**Fix** While it is out of touch with the ledger, it reads them every 10 s. It takes them only if they change how long links last, since those of a restore would shut out a witness.

**What is left** A server that reaches neither cannot know. It shows only batches that it had, and `links` names it. A lease would end that, but would also end every proof whenever ledger and store are both away.

**Test** `crates/rootbook/tests/commands/links.rs`: `a_running_proof_server_that_reaches_no_member_learns_of_the_setting_from_the_store`.

**Test of what is left** `testing/known/limits/cut-off-proof-server-honours-ended-links.py`, expected to fail.
