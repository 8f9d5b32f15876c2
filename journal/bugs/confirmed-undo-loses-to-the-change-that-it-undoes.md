# A confirmed undo lost to the change that it undid

**Found by** a model that checked a record of requests against the promises.

**How it showed** A wrong `limits --set`, `links --last` or `control signers` hung on the anchor and was interrupted. Setting the old value again exited 0 at once, and the wrong change landed afterwards.

**Cause** A draft that repeated the newest record made none, so nothing took the number that the first was waiting for.

**Fix** Those commands and `control apply` always make a record. Doing so for every command was considered, but a record with no order would cancel an unpin that has just been ordered.

**Test** `setting_a_value_as_it_is_takes_the_next_number`, in `crates/rootbook/tests/operations/leftovers.rs`.

**Cost** A repeat needs a signer and the anchor, adds a record, and so outdates any proposal.
