# A leaked link or ledger secret cannot be withdrawn

**Status:** a link ends once [links expire](../expiring-links.md), which is off by default. The secret is open.

**Found by** a model that read the journal for what it left open.

**How it showed** After the signing key was retired as stolen, an old proof key still showed its account's newest balance.

**Cause** A proof key derives from the secret and the account, and fixes where that account's entries lie in the tree. Another key means other paths, and an account's key is promised never to change.

**Fix for links** With `rootbook links --last`, proof servers demand a token beside the tags, so a proof key alone shows nothing. The default stays `forever`, since released clients send no token.

**Why the secret is still open** Tokens derive from it too, so its thief makes his own. Only a new ledger with a new secret ends that.

**Tests** `links.rs` in the command tests. `testing/known/limits/leaked-secret-never-ends.py` is expected to fail.
