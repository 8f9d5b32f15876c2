# A running auditor talks with its new key, and cosigns with the old

**Found by** a model that tested the operator's tools (`tools`).

**How it showed.** A new `key.pem` was put in a running auditor's folder, and the old key revoked. It stayed `ready`, and relays refused its cosignatures.

**Cause.** The key was swapped for TLS, and read only once for cosigning.

**Fix.** A running auditor refuses a new key, and logs that it needs a restart. [The old one cannot be revoked](auditors-old-key-is-ready-for-the-new.md) until then.

**Test.** `crates/rootbook/tests/operations/auditor_keys.rs`, `an_old_key_is_not_revoked_until_the_new_one_cosigns_which_takes_a_restart`.
