# A full disk filled a follower's memory

**Found by** a model that read the journal for what it left open.

**How it showed** A proof server with `memory_mib = 200` and a full disk held 861 MiB after 400 batches of 20,000 changes. With room it held 394.

**Cause** Changes leave memory only by compaction or by spilling. With both failing, the follower still took every batch.

**Fix** While changes are over their budget and both fail, a proof server or auditor takes no further batch. It goes on once either works.

**Test** `crates/replica/tests/replica/full_disk.rs`, `a_follower_with_a_full_disk_waits_once_its_memory_is_full_too_and_goes_on_with_room`.

**Cost** Meanwhile the proof server says `stale`, and the auditor cosigns nothing new. Ledger nodes do not wait in this way, since a full disk stops their log.
