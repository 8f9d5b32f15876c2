# An auditor's next key does not cosign the batches that `revoke --key --stolen --last-batch` voids

**Status:** open for a key that has joined, and otherwise fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** An auditor's next key does not cosign the batches that `revoke --key --stolen --last-batch` voids, so they get no receipt.

**Cause** Nothing ever lowered a `needed-from-batch`.

**Fix** A revocation or a higher demand lowers that of every serving auditor to the first batch that it affects.

**Test** `what_a_stolen_key_cosigned_falls_to_keys_enrolled_before_and_after_its_revocation` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Left open** A next key that has already joined does not go back. A key that is enrolled after the revocation begins at the first voided batch, and so gives those batches their receipts. `revoke --stolen` says so. To go back by itself, an auditor would need a second tree, which was not built.

**Test of what is left** `testing/known/operator/running-next-key-skips-what-a-stolen-key-cosigned.py`, expected to fail.
