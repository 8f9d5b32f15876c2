//! Every size and period of a proof server.

use std::num::NonZero;
use std::time::Duration;

use rootbook_feed::{ClientSettings, CosignatureStoreSettings};
use rootbook_rpc::Limits;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// `host:port` of the users' port.
    pub public_address: String,
    /// How long a request waits for a batch that the server is about to get.
    pub batch_wait_ms: u64,
    /// Requests for proofs under way, of any size. More get 503, but for up to a quarter more from
    /// users who have few. That goes for each of these limits.
    pub requests_at_once: usize,
    /// Of those, requests with bodies over 2 KiB, counted until their answers have been read. One
    /// as long as 1,000 tags takes a whole place, and a shorter one its share.
    /// As many more may be waiting for cosignatures, as many for the store, as many for served pins, and as many lists of assets unread.
    pub large_requests_at_once: usize,
    /// Checks and requests for roots that are waiting for a batch or for cosignatures. More get 503.
    /// One that waits costs only its connection, so this is three quarters of `limits.connections`.
    pub root_waits_at_once: usize,
    /// Requests that wait for the store, about batches before the latest roots. As many more may read
    /// the disk, for a root that memory has no room for. More get 503.
    pub pinned_requests_at_once: usize,
    /// Roots that stay in memory after they have left the window, for each 100 that it has. So a request
    /// which was made just in time needs nothing from the store.
    pub spare_roots: u8,
    pub past: PastSettings,
    pub served: ServedSettings,
    pub rounds: RoundSettings,
    pub routing: RoutingSettings,
    pub limits: Limits,
    pub feed: ClientSettings,
    #[serde(rename = "board")]
    pub cosignature_store: CosignatureStoreSettings,
    pub replica: rootbook_replica::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            public_address: "127.0.0.1:7100".into(),
            batch_wait_ms: 1_000,
            requests_at_once: 24_576,
            large_requests_at_once: 128,
            root_waits_at_once: 24_576,
            pinned_requests_at_once: 256,
            spare_roots: 16,
            past: PastSettings::default(),
            served: ServedSettings::default(),
            rounds: RoundSettings::default(),
            routing: RoutingSettings::default(),
            limits: Limits::default(),
            feed: ClientSettings::default(),
            cosignature_store: CosignatureStoreSettings::default(),
            replica: rootbook_replica::Settings::default(),
        }
    }
}

impl Settings {
    pub(crate) fn spare_versions(&self) -> usize {
        self.replica.retained_versions() * usize::from(self.spare_roots) / 100
    }
}

/// The ration for batches that have left the latest roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PastSettings {
    /// Steps under way. One reads a header or its cosignatures, or rebuilds one cell of the tree.
    /// That mostly waits for the store, and takes up to 45 MB.
    pub at_once: NonZero<u16>,
    /// The entries that may be rebuilt in a second for portfolios, and as many for shorter proofs. Up to five
    /// seconds' worth go at once. So a lone portfolio has every turn, and a crowd about one core.
    pub entries_per_s: NonZero<u32>,
    /// A request whose tags are in more cells gets 413, unless its batch is held.
    pub cells_per_request: NonZero<usize>,
    /// Cells that may wait to be rebuilt for portfolios, which are proofs of over 16. A quarter as many
    /// may wait for shorter proofs. A request that would add more gets 503, and one that joins them is free.
    pub cells_in_line: NonZero<usize>,
    /// For the cells that were used last.
    pub cache_mib: usize,
    /// How long one step may take with its wait for a turn, or a request may go without a cell.
    /// Then the request gets 503.
    pub wait_ms: u64,
}

impl Default for PastSettings {
    fn default() -> Self {
        let at_once = const { NonZero::new(16).unwrap() };
        let entries_per_s = const { NonZero::new(3_000_000).unwrap() };
        let cells_per_request = const { NonZero::new(256).unwrap() };
        let cells_in_line = const { NonZero::new(512).unwrap() };
        Self {
            at_once,
            entries_per_s,
            cells_per_request,
            cells_in_line,
            cache_mib: 64,
            wait_ms: 10_000,
        }
    }
}

/// The room for pins that are served, each of which takes 55 bytes an entry on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServedSettings {
    /// Of memory, for all of them. One of 300 million entries takes 52. With 0, this server leaves them to others.
    pub index_mib: u64,
    /// A copy is made only if this much of its size stays free, for the server's own tree. It is removed
    /// once three quarters of that have gone.
    pub spare_percent: u16,
}

impl Default for ServedSettings {
    fn default() -> Self {
        Self { index_mib: 1_024, spare_percent: 50 }
    }
}

/// The rounds of questions to the ledger nodes, by which a server knows that it is fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RoundSettings {
    /// The most rounds a second of this server. Fewer cost the ledger less, and users more time.
    pub per_s: NonZero<u32>,
    /// The most of all the roster's proof servers together, shared equally. It keeps any number of
    /// them, however flooded, from taking the processors that roots need.
    pub cluster_per_s: NonZero<u32>,
    /// The most of this server once it answers 500 requests a second. Fewer rounds leave it
    /// more time for proofs.
    pub busy_per_s: NonZero<u32>,
    /// How long a round waits for a majority, and for this server to come within 2 batches of it. While the
    /// anchor is slow, the wait for a look at it is extra.
    pub timeout_ms: u64,
}

impl Default for RoundSettings {
    fn default() -> Self {
        let per_s = const { NonZero::new(10_000).unwrap() };
        let cluster_per_s = const { NonZero::new(10_000).unwrap() };
        let busy_per_s = const { NonZero::new(250).unwrap() };
        Self { per_s, cluster_per_s, busy_per_s, timeout_ms: 500 }
    }
}

impl RoundSettings {
    /// From a round that answers `requests` to the next, on one of `servers`.
    pub(crate) fn period(&self, servers: usize, requests: u32) -> Duration {
        /// Requests that come faster than this make each period longer than the last.
        const A_REQUEST: Duration = Duration::from_millis(2);
        let busy = A_REQUEST * requests.saturating_sub(1);
        let busy = busy.min(Duration::from_secs(1) / self.busy_per_s.get());
        let own = busy.max(Duration::from_secs(1) / self.per_s.get());
        own.max(Duration::from_secs(servers as u64) / self.cluster_per_s.get())
    }
}

/// How a server that holds a key range asks the holders of other ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RoutingSettings {
    /// How long one holder may take before the next is asked as well.
    pub hedge_ms: u64,
    /// How long a holder that failed or was slow is asked last.
    pub shun_ms: u64,
    /// How long a holder may be silent. One that is at work on its share says so.
    pub timeout_ms: u64,
}

impl Default for RoutingSettings {
    fn default() -> Self {
        Self { hedge_ms: 50, shun_ms: 1_000, timeout_ms: 2_000 }
    }
}
