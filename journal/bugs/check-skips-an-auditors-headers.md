# `check` passes damage in an auditor's older headers

**Status:** open

**Found by** a model that tested the operator's tools.

**How it showed** With `data/headers/000` damaged, `check` exited 0.

**Cause** `damaged_spots` in `crates/admin/src/check.rs` does not read that folder. The auditor itself uses no damaged header, since it checks each signature.

**Test** `testing/known/known-followers/check-skips-an-auditors-headers.py`, expected to fail.
