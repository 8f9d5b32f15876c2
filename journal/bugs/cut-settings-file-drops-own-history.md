# A cut settings file ended an auditor's own history

**Found by** a model that tested the followers' known issues.

**How it showed** With its last line lost, the auditor was `ready` and recorded nothing.

**Cause** `history_days` was not among the settings that are noted in `data/`.

**Fix** It is now. To end the history, state `history_days = 0`.

**Test** `crates/rootbook/tests/commands/configuration.rs`, `an_auditor_keeps_its_history_days_through_a_lost_line_and_an_unreadable_note`.
