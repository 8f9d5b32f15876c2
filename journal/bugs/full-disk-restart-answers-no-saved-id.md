# After restarts on full disks, no saved id was answered

**Found by** a model that tested the commit path.

**How it showed** Something else filled the disks, and the nodes restarted three times. No leader was elected.

**Cause** An election must write to the log, and the first start gave away all of the room that the log had set aside.

**Fix** On a full disk, a start gives away only half of it. That lasts for about ten starts. A disk that is filled again before the first write still elects nobody until it has room.

**Test** `crates/raft/tests/cluster/disks.rs`: `a_leader_is_elected_after_several_restarts_on_disks_that_stay_full`.
