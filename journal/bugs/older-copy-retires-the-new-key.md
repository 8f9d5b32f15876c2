# An older copy of the cluster folder retires the new key

**Found by** a model that tested the operator's tools (`tools`).

**How it showed.** `certificates add` ran in one copy, and `use` and `retire` in another. Both exited 0, and the leaked key was the one that stayed.

**Cause.** The roster did not say whether a second key was the next or the last, so a missing `next-key.pem` was taken to mean that it was in use.

**Fix.** The signed roster says which it is, in a comment. `use` and `retire` refuse a copy that lacks the next key, and `add` there makes another.

**Test.** `crates/rootbook/tests/operations/rotation.rs`, `a_copy_that_lacks_the_next_key_does_not_retire_it_for_the_old`.
