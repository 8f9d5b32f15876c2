# A node that was away over a change of key halted for good

**Found by** a model that tested with a record of clients' requests.

**How it showed** It came back without the old key, and said that no peer had signed the handover. Both had.

**Cause** It asked for the batch, which was pruned, and not for the header. Silence counted as a no.

**Fix** It asks for the header, and waits while its peers are silent.

**Test** `crates/ledger/tests/cluster/rules.rs`: `a_node_that_was_away_over_a_change_of_key_takes_the_old_keys_signature_from_a_peer`.
