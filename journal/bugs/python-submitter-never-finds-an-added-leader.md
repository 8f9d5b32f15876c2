# The Python and Java submitters never found an added leader

**Found by** a model that tested the clients and connectors.

**How it showed** After `ledger add` or `move`, once that node led, every submit from a machine with the older `roster.toml` was unknown. `rootbook submit` worked from the same folder.

**Cause** Both libraries dialled only the file's nodes. Python fetched a later roster only for an unlisted key, and kept only its keys.

**Fix** While no node gives a ticket, each asks its ledger nodes for `/v1/roster` every second. A later one that the authority has signed gives the members, addresses and keys. `addresses.toml` still comes first.

**Tests** `test_a_leader_that_an_old_roster_does_not_lead_to_is_found` in `test_server_keys.py`, and `SubmittingTest.aLeaderThatTheOldRosterLacksIsFound`.

**Cost** Python takes about 2 s to find such a leader, once in each process. An address that was edited by hand in `roster.toml` now gives way to a later roster, so it belongs in `addresses.toml`.

**Still open** The later roster is kept only in memory. A process that starts from a file none of whose ledger nodes is still at its address needs the file copied.
