# The Python auditor stayed on a cut-off relay after a handover

**Found by** a model that tested the clients and connectors.

**How it showed:** It cosigned nothing, though another relay was ahead.

**Cause:** It passed over a head under an unknown key.

**Fix:** It fetches a relay's handovers when that relay's head has a new key.

**Test:** `clients/python/tests/test_follower_*.py`, `test_it_leaves_a_cut_off_relay_though_the_key_has_changed`.
