# A follower did not restart on a full disk

**Found by** a model's script, on real processes.

**How it showed** A proof server went on proving with no byte free. After a restart it waited for its disk.

**Cause** Its spare deltas were blamed, but it still waited once they had gone. Each start wrote the accepted headers to a new file, to make them durable.

**Fix** With no room for a new file, it writes the same bytes over the old one and syncs that. The spare copy is written only afterwards.

**Test** `crates/replica/tests/replica/full_disk.rs`: `a_follower_restarts_and_follows_on_a_disk_with_no_room_at_all`.

**Cost** None. A file system that copies on write still needs room.
