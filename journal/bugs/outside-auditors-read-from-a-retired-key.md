# The Python and TypeScript auditors read from a relay with a retired key

**Found by** a model that fixed [the same in Python's client](python-submits-to-a-retired-key.md).

**How it showed** After `certificates retire`, a server with the old key took the relay's address. Both auditors followed it and were `ready`.

**Cause** They checked the authority and the host, and certificates never expire. The spec did not say how a roster is signed or fetched.

**Fix** Each keeps the latest signed roster, from any relay or from beside `ca.pem`. It checks the relay's key before each call and as a stream goes on. No option changes, and a change of keys needs nothing from an auditor unless its relays run 0.3.0. Those serve no roster, so each new one must be copied beside `ca.pem`. The spec has the signature and the call.

**Test** `clients/python/tests/test_relay_keys.py` and `clients/typescript/tests/roster.test.ts`.

**Cost** One more call to each relay every two seconds. An auditor believes the old key until it has a roster without it, so a thief who stands in for all its relays can keep it waiting until the file is copied. With no signed roster, as under 0.3.0, the authority's certificate is still enough.
