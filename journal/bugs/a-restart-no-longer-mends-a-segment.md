# A restart no longer mended a damaged segment

**Found by** a model that flipped bits in stopped nodes' segments, and left their caches whole.

**How it showed** `check` named the damage, the node started and was `ready`, and `check` then named it again. A proof server that had found the damage just before a stop forgot it. No answer was wrong.

**Cause** A start from a cache reads no record. The damage waited for a read, for the slice's compaction, or for the scrub, whose round takes 100 minutes at 300 million entries and begins again at each start.

**Fix** The scrub first checks the checksums of segments that the start did not read, at 32 times its usual pace. That works out at 94 s for 300 million entries.

**Test** `the_scrub_finds_damage_from_before_the_start_long_before_its_round_gets_there` in `crates/store/tests/engine/caches.rs`.

**Cost** 40 MB are read from the page cache in each step of upkeep until then. Segments that do not fit in memory are left to the usual pace, since batches wait for the same disk.
