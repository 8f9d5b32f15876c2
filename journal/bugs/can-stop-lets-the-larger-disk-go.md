# `can-stop` let the relay with the larger disk go

**Found by** a model that tested the core's known issues.

**How it showed** The early deltas, which it alone held, were lost.

**Cause** Feed servers compared only their settings.

**Fix** They also compare the room that their disks leave for deltas. One with over 1% more, and an unexpired delta that nobody else has, is no spare.

**Test** `crates/feed/tests/feed/backfill.rs`, `a_relay_with_a_smaller_disk_is_no_copy_of_one_with_the_same_settings`.

**Cost** To stop such a server, give another as much room, or lower its `keep_bytes`.

**Still open** A relay of 0.3.0 cannot say what it holds, and still counts as a copy.
