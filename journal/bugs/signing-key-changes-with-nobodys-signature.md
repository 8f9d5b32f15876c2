# The signing key was changed with nobody's signature

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** Two people were needed. With no personal key at all, `signing-key add --no-hsm` and `use` moved the key from the HSM to a file, and the control log had no line.

**Cause** The next key was in no record. It was whichever file had the highest number.

**Fix** `add` makes a record that names the key, its number and whether it is in an HSM. The leader hands over only to that key. Naming one is a weakening. Counting only a move out of the HSM was considered, but `--hsm-key` takes a key that its importer may know.

**Test** `the_ledger_hands_over_only_to_a_key_that_two_people_have_signed_for`, in `crates/rootbook/tests/operations/two_people.rs`.

**Cost** Where two are needed, changing a stolen signing key takes two. `add` needs the anchor. A ledger node of 0.4.0 that leads does not check.
