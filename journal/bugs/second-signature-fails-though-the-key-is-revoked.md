# `control sign` failed, though it had revoked the key

**Found by** a model that followed up suspicions about 0.4.0.

**How it showed** With the anchor away, the second signature on a revocation took effect, and the command exited 1 with "its record has gone from this folder".

**Cause** It looked for the record in the chain, where a shut-out is not.

**Fix** It goes on with the record that it signed.

**Test** `the_second_person_shuts_a_key_out_while_the_anchor_is_away`, in `crates/rootbook/tests/operations/anchor_away.rs`.

**Cost** None.
