# Python's client went on using a connection to a retired key

**Found by** a model that fixed [the check at the handshake](python-submits-to-a-retired-key.md), as what that fix left.

**How it showed** A client had submitted to a server, and then got a roster without that server's key. Its next batch went to the same server.

**Cause** The key was checked only at the handshake, and connections are kept.

**Fix** The key is checked before each write too.

**Test** `clients/python/tests/test_server_keys.py`, `test_an_open_connection_ends_when_its_key_is_retired`.

**Cost** One `stat` of the roster for each write.
