# A renewal voided an auditor's unused token

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** `join` found no server with a key that the token listed.

**Cause** It had its own way to fetch records, with no fallback.

**Fix** It shares `records_at` with the commands.

**Test** `a_node_and_a_token_outlast_a_change_of_authority`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** None. A server still redeems its token only with a key that the token lists, since that call carries secrets.
