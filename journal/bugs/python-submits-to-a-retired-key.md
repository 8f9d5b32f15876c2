# Python's client sent its rows to a retired key

**Found by** a model that tested the fixes to the PostgreSQL recipe and the outside auditors, on the fixer's lead.

**How it showed** After `certificates retire`, a server with a ledger node's old key got the client's batch.

**Cause** The client checked the name and the authority, and certificates never expire.

**Fix** The handshake fails unless the roster lists that key for that name. The client then asks the server for a later roster, and uses its keys if the authority has signed it. So a copied `exchange/` still works after a change of keys.

**Test** `clients/python/tests/test_server_keys.py`.

**Cost** A client believes the old key until it has a roster without it.
