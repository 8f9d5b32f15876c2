# A restore from a node's folder signed a batch twice

**Found by** a model that tested the operator's tools (operator).

**How it showed.** The node had died between a header's sync and its batch file's rename. `restore` stopped a batch short, and the new nodes signed that number again and exited at every start.

**Cause.** Only the newest batch file was read, though headers are written first.

**Fix.** Every later header on a disk counts as a witness's. A restarted relay hid such a header too, and now shows it.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_header_without_its_batch_is_not_signed_again`, `a_restarted_relay_shows_a_header_whose_batch_it_has_lost`.
