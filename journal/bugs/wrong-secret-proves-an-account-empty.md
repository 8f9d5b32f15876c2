# A wrong secret proved an account empty

**Found by** a model that tested the core's known issues (known-core).

**How it showed.** With another ledger's `secret` and `secret-check` in `issuer/`, `link` exited 0, and the link gave a receipt of absence.

**Cause.** The check was only the secret's own hash.

**Fix.** Beside each new secret, `secret-ledger` holds the hash of the ledger's id and the secret. The Rust and Python issuers hold it against `trust.json`. `split-keys` writes it into an older `issuer/`.

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `another_ledgers_secret_issues_no_key`, and `test_another_ledgers_secret_issues_no_key` in `clients/python/tests/test_issuer.py`.

**Cost.** A folder of an earlier release stays unchecked until then. An issuer calls no server, so nothing else that it has depends on the secret.
