# `restore` ignored a batch that only the trust file knew of

**Found by** a model that tested the operator's tools (`tools2`), by reading.

**How it showed.** With every follower named as absent, it restored a backup from before a change of signing key, so the ledger would have signed published numbers again.

**Cause.** A retired key's `last_batch` was not taken as evidence that the batch exists.

**Fix.** It refuses to end before that batch.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `a_restore_does_not_end_before_a_handover_that_only_the_trust_file_shows`.
