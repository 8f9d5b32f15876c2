# An emptied ledger node followed a leap in the headers' time

**Found by** a model that tested history and its retention.

**How it showed** Deltas that were half a minute old expired.

**Cause** A node that restored from batch 0 counted as a founder, and started its clock at whatever head it had reached.

**Fix** Only an archive that opens at genesis starts its clock at a header's time. Any other new clock runs from 1970 until a peer gives its time, so no order of writes matters.

**Test** `crates/feed/tests/feed/disks.rs`, `an_archive_with_no_clock_does_not_follow_a_leap_in_the_headers_time`.

**Cost** Where no peer has a clock, as after an upgrade from 0.3.0 or a restore, no delta expires by age for one or two retention periods. The limits on size still apply.
