# The second HSM with the key was never asked

**Found by** a model that tried the faults that other projects have reported. It also showed that a key was missed if another had its id.

**How it showed** Two tokens had one label. The first lost the key, and roots stopped.

**Cause** The signer took a label and an id for unique. PKCS #11 promises neither.

**Fix** It tries each token with the label, and each private key with the id, until a signature verifies. A new key is made on a token that has one already.

**Test** `a_key_is_found_on_any_token_with_the_label_and_among_keys_with_one_id`, in `crates/rootbook/tests/commands/hsm.rs`.

**Cost** A spare with the label and another PIN sees one failed login from each process that lacks a key.
