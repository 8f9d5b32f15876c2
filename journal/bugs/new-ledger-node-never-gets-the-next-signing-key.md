# A ledger node that had joined and not started never got the next signing key

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** It stayed `stale` after `signing-key change`. A model that read the code also showed that a change of key voided the unused token of a ledger node.

**Cause** The leader asked only the members of the log. And a token needed the word of the key in force when it was redeemed.

**Fix** The leader asks every ledger node in the roster. A token needs the word of the key that was in force when its member was listed, unless that has since been called stolen.

**Test** `a_change_of_signing_key_leaves_no_new_ledger_node_behind`, in `crates/rootbook/tests/operations/former_members.rs`.

**Cost** A ledger node that is listed and does not run holds up a change of key, until it is started or removed.
