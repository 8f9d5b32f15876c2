# `check` passes damage in an auditor's older headers

**Found by** a model that tested the operator's tools.

**How it showed** With `data/headers/000` damaged, `check` exited 0.

**Cause** `damaged_spots` in `crates/admin/src/check.rs` did not read that folder. The auditor itself uses no damaged header, since it checks each signature.

**Fix** `check` names the first damaged header of each file, by its place, its link and its signature. A header that is zeroed or cut off whole passes for a gap, which the ring may have.

**Test** `crates/rootbook/tests/commands/offline.rs`: `check_names_an_auditors_damaged_older_header`.
