# Behind a thin line, the scrub called a sound snapshot beyond mending

**Found by** a model that tested the core.

**How it showed** At 250 kB a second, a node logged that error after about two minutes.

**Cause** Ten reads in a row timed out while small ones were answered, which passes for an unreadable object.

**Fix** Such a read [now gets the time that it needs](full-batch-never-passes-a-thin-line.md) by its fourth try. Under 16 KiB a second it would still be called unreadable.

**Test** `a_full_batch_soon_passes_a_thin_line_to_a_store_that_answers` in `crates/objects/src/bucket/line.rs`, seen to fail without the fix.
