# Handovers were left out after a key came back

**Found by** a model that tested the followers' known issues.

**How it showed** A restarted relay listed none for a chain that went from key A to B to A.

**Cause** Handovers are found by bisection, and the guard against a retired key read only the archive, which lacks one that is under way.

**Fix** Once a change of key is decided, the leader refuses the key that it replaces.

**Test** `crates/ledger/tests/cluster/rules.rs`, `a_retired_signing_key_never_comes_back`.

**Cost** A change of key cannot be taken back, only followed by another.
