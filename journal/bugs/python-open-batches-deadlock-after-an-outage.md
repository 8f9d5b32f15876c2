# Python's open batches starved the oldest

**Found by** a model that tested the connectors.

**How it showed** After an outage of 15 s, 38 of 41 batches ended `Unknown`.

**Cause** Every open batch uploaded at once, and the later ones held all of the leader's 16 places.

**Fix** Four upload early. Any other waits for room, or for its turn.

**Test** `clients/python/tests/test_open_batches.py`, `test_many_open_batches_leave_the_leader_room_for_the_oldest`.
