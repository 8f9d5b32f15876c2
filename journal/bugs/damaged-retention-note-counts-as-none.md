# A damaged note of the retention counted as none

**Found by** a model that fixed the handling of history, by reading.

**How it showed** With `data/retention.toml` garbled and a line lost from `node.toml`, a node ran on the default retention, which deletes older history.

**Cause** A note that did not parse was read as empty, so that damage would not stop the node.

**Fix** The note is written twice, and either copy serves. If neither parses or reads, the node does not start, and names the file.

**Test** `crates/rootbook/tests/commands/configuration.rs`, `a_node_toml_that_is_cut_anywhere_keeps_no_less_history`, which used to demand a start on a lone damaged note, and `an_auditor_keeps_its_history_days_through_a_lost_line_and_an_unreadable_note`.

**Cost** Damage to both copies needs an operator. Damage that still parses is not noticed.
