# An emptied note of the retention overruled its sound copy

**Found by** a model that tested the fixes to followers.

**How it showed** `data/retention.toml` was empty, and `node.toml` had lost its line. The default came back, and the copy was overwritten.

**Cause** The first note that parsed was believed, and an empty file parses.

**Fix** Each setting is taken from the note that keeps more.

**Test** `crates/rootbook/tests/commands/configuration.rs`, `a_node_toml_that_is_cut_anywhere_keeps_no_less_history`.
