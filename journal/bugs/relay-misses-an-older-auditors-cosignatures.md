# Relays lost a new auditor's first cosignatures

**Found by** a model that tested the followers' known issues.

**How it showed** `trust.json` reached the relays 250 batches after the roster. An auditor of 0.3.0 posts only its last 100 again, so 150 batches had no receipts.

**Cause** Feed servers turned away a key that their trust file lacked.

**Fix** They keep an auditor's own cosignatures as soon as the roster admits it, through a restart too. Only the trust file makes them count.

**Test** `crates/feed/tests/feed/old_cosignatures.rs`, `those_of_an_auditor_that_only_the_roster_lists_are_kept`. It replaces a test that demanded the refusal.
