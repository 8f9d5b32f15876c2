# Python's client ignored `addresses.toml`

**Found by** a model that tested the clients and connectors (`clients2`), by reading.

**How it showed:** An exchange that reaches the ledger through a proxy would call the roster's addresses, and get only `Unknown`.

**Cause:** It read only `roster.toml`.

**Fix:** It reads both, as the commands do.

**Test:** `clients/python/tests/test_folder.py`, `test_an_address_of_its_own_replaces_the_rosters`.
