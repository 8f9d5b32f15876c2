# A mended object still stopped commands that read through the nodes

**Found by** a model that tested the core.

**How it showed** After one flipped bit in MinIO in an asset list, the nodes wrote a spare, yet a new `backup` exited 1.

**Cause** A node's verdict that the object was unreadable reached the command as an outage. The command then needed ten failures of its own, and each took seconds.

**Fix** The node answers 502 for such an object. Also, one failure is enough where the next copy exists, since only reading that follows from it.

**Test** `an_unreadable_object_is_told_from_an_outage_and_its_spare_is_read_however_slowly_it_fails` in `crates/history/tests/past/served.rs`, seen to fail without the fix.
