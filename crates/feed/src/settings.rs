//! Every size and period of the feed.

use serde::{Deserialize, Serialize};

const MIB: u64 = 1 << 20;
const HOUR_MS: u64 = 3_600_000;

/// All that a feed server needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    pub archive: DeltaCacheSettings,
    #[serde(rename = "board")]
    pub cosignature_store: CosignatureStoreSettings,
    pub client: ClientSettings,
    pub server: ServerSettings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct DeltaCacheSettings {
    /// The size of the cache on disk. Deltas that the node still needs are kept beyond it.
    pub keep_bytes: u64,
    /// Memory for deltas that are unpacked from the store's blocks, while a reader wants those. A
    /// block is read once for each half of this, so more lets the reader catch up sooner. With 0, it is
    /// half of a relay's memory, and otherwise 1 GiB.
    pub unpack_bytes: u64,
    /// Batches held in memory after they are written, counted in the open form.
    pub cache_bytes: u64,
    /// Batches waiting to be written. Past this, appending waits.
    pub backlog_bytes: u64,
    /// The pause after a write or a repair fails.
    pub retry_ms: u64,
    pub scrub_bytes_per_s: u64,
    /// The most headers, in bytes, that the scrub reads between two pauses.
    pub scrub_header_bytes: u64,
    /// The pause between one pass of the scrub and the next.
    pub scrub_pause_ms: u64,
}

impl Default for DeltaCacheSettings {
    fn default() -> Self {
        Self {
            // 1,700 batches of 50,000 changes, of which a follower's restart needs 700.
            keep_bytes: 4096 * MIB,
            unpack_bytes: 0,
            cache_bytes: 32 * MIB,
            backlog_bytes: 256 * MIB,
            retry_ms: 500,
            scrub_bytes_per_s: 8 * MIB,
            scrub_header_bytes: 1024 * MIB,
            scrub_pause_ms: HOUR_MS,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct CosignatureStoreSettings {
    /// For how many batches each auditor's newest cosignatures are held in memory.
    pub keep_batches: usize,
    /// How many may wait for the store on a feed server. The auditors share it equally.
    pub max_unstored: usize,
    /// The least time between two syncs that nobody waits for.
    pub sync_ms: u64,
}

impl Default for CosignatureStoreSettings {
    fn default() -> Self {
        Self { keep_batches: 256, max_unstored: 1 << 20, sync_ms: 1000 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ClientSettings {
    /// A stream that is silent for this long is dead. Keep it above the servers' `heartbeat_ms`.
    pub stall_ms: u64,
    /// For one header, table or slice, and for the start of a piece.
    pub request_ms: u64,
    /// The pause once every source has failed.
    pub retry_ms: u64,
    /// How often a follower asks other sources how far they are.
    pub probe_ms: u64,
    /// For how long a source that failed is tried last.
    pub shun_ms: u64,
    /// A batch that another source has had for this long, and for twice as long as is usual, is
    /// fetched from there as well. With 0, a follower does not hear when other sources get a batch, and
    /// leaves its own only if that fails or falls behind.
    pub hedge_ms: u64,
    /// How many streams an auditor reads while it is far behind, or its batches are over 16 times
    /// `check_bytes`.
    pub catch_up_streams: usize,
    /// Slices are passed on in groups of this size. The default is large enough to be worth waking
    /// a thread, and only two milliseconds of a gigabit link.
    pub check_bytes: usize,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self {
            stall_ms: 3000,
            request_ms: 10_000,
            retry_ms: 100,
            probe_ms: 500,
            shun_ms: 10_000,
            hedge_ms: 100,
            catch_up_streams: 8,
            check_bytes: 256 << 10,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ServerSettings {
    /// How often an idle stream shows that it is alive.
    pub heartbeat_ms: u64,
    /// Streams and pieces open at once for one auditor or proof server.
    pub streams_per_follower: usize,
    /// How fast the newest batch is sent to each auditor, unless it would then take over 80 ms.
    /// With 0, as fast as it is read.
    pub pace_bytes_per_s: u64,
    /// Whether the two thirds of its auditors that cosign soonest get the newest batch before the rest.
    pub quickest_first: bool,
    /// Whether auditors too are led past a lost object, so that new batches get their cosignatures. It
    /// is off by default, since they then never cosign the batches that need it. Set it only once no backup
    /// has it, and until they have joined. See `journal/bugs/lost-object-makes-a-restarted-auditor-skip.md`.
    pub auditors_may_skip: bool,
}

impl Default for ServerSettings {
    fn default() -> Self {
        Self {
            heartbeat_ms: 1000,
            streams_per_follower: 64,
            pace_bytes_per_s: 32 * MIB,
            quickest_first: true,
            auditors_may_skip: false,
        }
    }
}
