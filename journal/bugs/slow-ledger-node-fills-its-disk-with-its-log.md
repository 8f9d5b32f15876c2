# A ledger node that is slow for a while fills its disk with its log, and never comes back

**Status:** fixed

**Found by** a model that tested the system's edges.

**How it showed** A follower with a disk of 1 GB got a tenth of the time during 220 batches. On the idle ledger it then stayed `joining`, with 750 MB of log on a full disk.

**Cause** A follower appended whatever it was sent. Only a checkpoint trims the log, and a checkpoint needs room for the archive.

**Fix** [It takes no entries past a limit](../nodes-that-are-behind.md), and a disk that is full of log frees itself.

**Cost** While it takes none, it does not help to commit. With another node of three down, a change of members then waits for it, as roots already did.

**Test** `crates/raft/tests/cluster/backlogs.rs`: `a_slow_state_machine_keeps_a_bounded_log_and_becomes_level`, and those on full disks.
