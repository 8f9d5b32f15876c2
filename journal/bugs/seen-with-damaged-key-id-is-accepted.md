# Damage to the key id in `seen` went unnoticed

**Found by** a model that tested the exchange's tools.

**How it showed** With one digit of the key id changed, `submit` saved with no warning.

**Cause** A header under an unknown key was not checked at all.

**Fix** It is checked against the next key that it names. A handover is damaged if a known key signed it under its own id.

**Test** `crates/rootbook/tests/operations/seen.rs`, `no_changed_digit_of_seen_and_no_unreadable_draft_goes_unnoticed`.
