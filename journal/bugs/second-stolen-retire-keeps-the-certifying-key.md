# A second `retire --stolen` keeps the certifying key

**Found by** a model that tested the known issues of followers and keys (`known-followers`).

**How it showed.** It said that all certificates were withdrawn, and the leaked `issuer/` still proved a funded account empty.

**Cause.** It reused the certifying key that had the signing key's number.

**Fix.** It reuses only a key that the trust file does not list yet, which is from a run that was cut short.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `each_retirement_of_stolen_keys_withdraws_the_issuers`.

**Cost.** Each repeat withdraws the certificates issued since the last.
