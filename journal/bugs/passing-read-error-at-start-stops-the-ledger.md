# A passing read error at a cold start stopped the ledger for good

**Found by** a model that tested power cuts and failing disks.

**How it showed** Each ledger node got one read error, on a batch file, its segments or its log's checkpoint. All stayed up and saved nothing, until they were restarted by hand.

**Cause** A file that failed once was never read again, and each node awaited a copy from peers in the same state.

**Fix** The archive rereads the files past its head with every attempt at repair. A restore rereads a failed segment, and recovery a damaged log, for as long as they wait for peers: after 3 s, and then at doubling pauses of up to a minute.

**Test** `crates/feed/tests/feed/archive.rs`: `a_newest_batch_that_could_not_be_read_at_the_start_is_read_again`. `crates/replica/tests/replica/ledger.rs`: `a_segment_that_could_not_be_read_is_read_again_while_no_peer_has_its_slice`. `crates/raft/tests/cluster/bad_sectors.rs`: `logs_that_can_be_read_again_need_no_operator`.

**Cost** A segment that is really damaged is read, logged and counted again while no peer can replace it.
