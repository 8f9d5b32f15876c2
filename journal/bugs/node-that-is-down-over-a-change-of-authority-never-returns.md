# A node that was down over a change of authority never returned

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** It logged "UnknownIssuer" for good, with every file that the commands had named.

**Cause** It fetched records only from a server that its own `ca.pem` passed.

**Fix** Records verify themselves, so it takes them from whatever answers at a listed address, and asks that for nothing unsigned. `certificates use` also names `ca.pem`.

**Test** `a_node_and_a_token_outlast_a_change_of_authority`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** A member shows its certificate to whoever has a listed address. Members of 0.4.0 still need the file.
