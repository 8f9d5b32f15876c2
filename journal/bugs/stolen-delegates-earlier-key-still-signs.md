# `remove --stolen` missed a key that had been renewed since

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** A statement by the old key of the desk still verified. A proof server that had joined by a token could not be called stolen after its removal, and its name went to the next.

**Cause** Only the present roster and the folders in reach were asked.

**Fix** Former members, their keys and their names come from the chain.

**Test** `a_theft_withdraws_every_key_that_a_member_has_had_even_after_its_removal`, in `crates/rootbook/tests/operations/former_members.rs`.

**Cost** It voids what the earlier keys signed too, since nothing says which leaked. Adding a server reads the whole chain, and no name is given twice.
