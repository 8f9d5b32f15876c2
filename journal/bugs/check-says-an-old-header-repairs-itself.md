# `check` says that an auditor repairs an older header

**Found by** a model that reviewed [the check of those headers](check-skips-an-auditors-headers.md).

**How it showed** A bit flipped in a header of 300 batches ago. `check` said that the node would repair itself, and still failed after a run.

**Cause** An auditor writes only its recent headers again.

**Fix** `check` now says that those headers are not repaired. The auditor uses no damaged one, and compares that batch through a relay. A repair would have to check up to two million signatures at each start.

**Test** `crates/rootbook/tests/commands/offline.rs`, `check_names_an_auditors_damaged_older_header`.

**Cost** `check` fails until the ring overwrites the slot, 2,097,152 batches later.
