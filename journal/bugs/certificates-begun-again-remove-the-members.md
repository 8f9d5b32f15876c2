# A change of certificates that is begun again removes the members

**Found by** a model that tested the operator's tools (`tools`).

**How it showed.** After a `use` that was cut short, `add` listed each member's new key as both of its keys. `retire` then dropped those members.

**Cause.** Any `next-key.pem` was taken for an unused key, and `retire` removed keys by their value.

**Fix.** That file counts only if the roster lists it as the second key, and `retire` drops only the second places. A leftover `next-ca-key.pem` that holds the authority in force is replaced too.

**Test.** `crates/rootbook/tests/operations/rotation.rs`, `a_next_key_file_that_outlived_its_use_is_not_taken_for_a_new_key`.
