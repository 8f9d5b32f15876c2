# Before a new `ca.pem` was copied out, refusals did not name it

**Found by** a model that tested the operator's tools.

**How it showed** After `certificates add --authority`, `restore` said that running followers did not answer, and offered `--absent`. `move`, `ledger remove` and `ledger split` said only to run them again.

**Cause** The next authority signs each roster, and a node takes none until it has `ca.pem`. The advice did not allow for that.

**Fix** While an authority is being added, both refusals say to copy `ca.pem` first.

**Test** `crates/rootbook/tests/operations/rotation.rs`: `a_restore_says_that_a_distant_node_lacks_the_new_authority`. The other commands' words have no test.

**Cost** None.
