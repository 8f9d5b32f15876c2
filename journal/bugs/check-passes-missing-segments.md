# `check` passed a node whose segment was gone

**Found by** a model that tested the storage engine.

**How it showed.** With one or all segments removed, `check` said "No damage".

**Cause.** It read only the files that it listed.

**Fix.** It compares them with the slices that the node holds, and on a ledger node checks their form. The scrub is unchanged: a running node still reads the open file, and writes it again at its next compaction.

**Test.** `crates/rootbook/tests/commands/offline.rs`: `check_names_a_missing_segment`.
