# At a stolen key's handover, `restore` did not ask for `seen`

**Found by** a model that reviewed the fix for [a restore at a handover](restore-after-retire-stolen-refuses-the-relays.md).

**How it showed** Without `exchange/seen`, `restore` said that no relay gives a delta which the relay had, and asked for another relay.

**Cause** A relay whose newest batch is under a stolen key is trusted only if `seen` has that header. The refusal did not say so.

**Fix** It now does, as a last sentence.

**Test** `crates/rootbook/tests/operations/leaked_keys.rs`: `a_restore_at_a_stolen_keys_handover_asks_for_seen`.

**Limits** It still refuses, and still begins by saying that no relay gives the delta.
