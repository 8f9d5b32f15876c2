# A full batch never passed a thin line

**Found by** a model that tested the core.

**How it showed** At 250 kB a second, one batch of 50,000 rows was not stored after two idle minutes.

**Cause** Each transfer was allowed 4 s and a second for each MiB, and each try began from nothing.

**Fix** A transfer that times out quarters the rate that is assumed, down to 16 KiB a second, if the store has answered anything since the last such step. Quick transfers raise it again.

**Cost** After an outage, the first transfer that hangs is awaited longer: 16 s for 3 MiB, where it was 7.

**Test** `a_full_batch_soon_passes_a_thin_line_to_a_store_that_answers` in `crates/objects/src/bucket/line.rs`, seen to fail without the fix.
