# A successor that is enrolled after `revoke --last-batch` skips the batches in between

**Status:** open

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** A successor that is enrolled after `revoke --last-batch` skips the batches in between, which may get no receipt. Use `enrol --replaces`.

**Cause,** by reading: `enrol` in `crates/admin/src/members/auditors.rs` adds a `needed-from-batch` past the successor's `from-batch`, and `due_from` takes the later. It came with e06231bd.

**Test** `testing/known/operator/successor-enrolled-separately-skips-its-first-batches.py`, expected to fail.
