# A member that read slowly was cut off as stalled

**Found by** a model that tested the followers' known issues.

**How it showed** A download at 100 kB/s over a fast link ended after 4 MB.

**Cause** Linux wakes a writer only once a third of its 4 MB buffer has drained, which took longer than the 10 s that a write may stall. Only the users' port limited the unsent bytes.

**Fix** Members' ports limit them too, to 256 KiB.

**Test** `crates/io/src/public.rs`, `the_kernel_takes_little_for_a_caller_who_reads_nothing`.

**Cost** A server wakes more often in a large transfer. That was not measured.
