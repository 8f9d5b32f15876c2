# The small block that the floor cuts could not be mended

**Found by** a model that reviewed the move to the store, before its release.

**How it showed** The scrub reported it for as long as the floor stayed, though every kept batch was sound. No larger block can be made without it.

**Cause** Its batches below the floor had lost their own objects.

**Fix** Those stay until the block is merged or passed: at most 63 more objects.

**Test** `crates/archive/tests/history/scrubbing.rs`, `the_small_span_that_the_floor_cuts_is_mended_too`.
