# `can-stop` let the relay with the larger disk go

**Found by** a model that tested the core's known issues.

**How it showed** The early deltas, which it alone held, were lost.

**Cause** Feed servers compared only their settings.

**Fix** They also compare the room that their disks leave for deltas. One with over 1% more, and an unexpired delta that nobody else has, is no spare.

**Test** `crates/feed/tests/feed/backfill.rs`, `a_relay_with_a_smaller_disk_is_no_copy_of_one_with_the_same_settings`.

**Cost** To stop such a server, give another as much room, or lower its `keep_bytes`.

**Beside 0.3.0** A relay of that release lists nothing, and counted as a copy. Now it must give the oldest and the newest of the batches that only the leaving relay lists, or be upgraded first. The test is `a_relay_of_the_release_is_a_spare_only_if_it_has_the_old_batches`, in `crates/rootbook/tests/operations/upgrade.rs`.

**Left open** A ledger node of 0.3.0 still counts as a copy, and so does a relay if the leaving one is of 0.3.0 too.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): no node's disk has the only copy of a stored batch.
