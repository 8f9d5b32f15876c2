# A leaked link or ledger secret cannot be withdrawn

**Status:** open

**Found by** a model that read the journal for what it left open.

**How it showed** After the signing key was retired as stolen, an old proof key still showed its account's newest balance.

**Cause** A proof key derives from the secret and the account, and fixes where that account's entries lie in the tree.

**Why no fix is possible in this format** Another key means other paths, and an account's key is promised never to change. Certificates cannot end the access, since a proof server is asked by tag and never learns who asks. Only a new ledger with a new secret does.

**Test** `testing/known/limits/leaked-link-never-ends.py`, expected to fail.
