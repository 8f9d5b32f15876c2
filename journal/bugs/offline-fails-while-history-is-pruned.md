# `--offline` failed while the auditor pruned

**Found by** a model that tested the history.

**How it showed** A question now and then ended with `No such file or directory`.

**Cause** Opening the archive listed its folder, and then failed on any delta that had gone since.

**Fix** Such a delta is left out.

**Test** `crates/feed/src/archive/state.rs`, `a_delta_that_is_pruned_between_listing_and_opening_is_left_out`.
