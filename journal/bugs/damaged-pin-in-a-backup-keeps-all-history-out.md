# One damaged pin in a backup keeps `restore` from bringing back any of its history or other pins

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** A lost store, the manual's steps, and one flipped bit in the backup.

**How it shows** One bad bit in one old pin's snapshot in a backup keeps `restore` from bringing back any of that backup's batches, pins or retention.

**Cause** `Copier::regain` calls `pass.bases(Need::Required)` (`crates/archive/src/copying/regaining.rs`), which counts every lone hold.

**The right result** All that is sound comes back, and the damaged pin is named.

**Fix** The script was right at `7a53e275` though it was still listed. But a damaged snapshot at a run's base still kept every run out, and a damaged batch failed the restore. A run now starts at its first sound snapshot and ends before a lost delta. `restore` names the batches and pins that this costs.

**Test** `a_damaged_object_in_the_backup_costs_only_the_batches_that_need_it` in `crates/archive/tests/history/regaining.rs`.
