# One read error made a node forget a long retention

**Found by** a model that tested power cuts and disk faults.

**How it showed** A relay that was set to keep 90 days started on the default 8.

**Cause** Any failure to read `data/retention.toml` counted as an empty note.

**Fix** A note that is there and cannot be read stops the start, and is named.

**Test** `crates/rootbook/tests/commands/configuration.rs`, `an_auditor_keeps_its_history_days_through_a_lost_line_and_an_unreadable_note`.

**Cost** A node does not start until that file reads, or is removed.
