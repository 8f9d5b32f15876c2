# A successor skipped kept batches if it was emptied, or its first batch had expired

**Status:** fixed

**Found by** a model that read the fixes.

**How it showed** It cosigned batches 4 to 30, lost its disk, and went on at 60. With batches kept from 10, it began at 30.

**Cause** It asked only whether it had cosigned its first batch, and took both yes and 410 for owing nothing.

**Fix** It asks a feed server where the last run of batches without its cosignature begins, and joins no later. A server names only the gaps that it knows of, so the batch before must have its cosignature or be gone. Otherwise it goes back to its first batch. This replaces [the questions about later groups](damaged-pack-keeps-a-successor-from-starting.md).

**Test** `a_successor_that_starts_late_joins_at_its_first_batch_and_then_where_it_left_off` and `a_successor_whose_first_batch_has_expired_joins_at_the_first_that_is_kept` in `crates/follower/tests/auditor/skipping.rs`.

**Cost** It replays what it missed.
