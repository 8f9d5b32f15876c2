# An auditor's next key does not cosign the batches that `revoke --key --stolen --last-batch` voids

**Status:** open

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** An auditor's next key does not cosign the batches that `revoke --key --stolen --last-batch` voids, so they get no receipt. Use `enrol --replaces`.

**Cause,** by reading: `note_who_is_needed` in `crates/admin/src/members/seats.rs` never lowers the next key's `needed-from-batch`.

**Test** `testing/known/operator/next-key-skips-what-a-stolen-key-cosigned.py`, expected to fail.
