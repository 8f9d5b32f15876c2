//! Every size and period of a proof server.

use rootbook_feed::{BoardSettings, ClientSettings};
use rootbook_wire::Limits;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// `host:port` of the users' port.
    pub public_address: String,
    /// Rounds of questions to the ledger nodes start at least this far apart. That bounds what a
    /// busy server costs them, and adds up to as much to each proof's latency.
    pub round_period_ms: u64,
    /// How long a round waits for a majority, and for this server to come within 2 batches of it.
    pub round_timeout_ms: u64,
    /// How long a request waits for a batch that the server is about to get.
    pub batch_wait_ms: u64,
    /// Requests for proofs under way, of any size. More get 503.
    pub requests_at_once: usize,
    /// Of those, requests with bodies over 2 KiB, counted until their answers have been read.
    pub large_requests_at_once: usize,
    /// Requests for roots that are waiting for a batch or for cosignatures. More get 503.
    pub root_waits_at_once: usize,
    pub limits: Limits,
    pub feed: ClientSettings,
    pub board: BoardSettings,
    pub replica: rootbook_replica::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            public_address: "127.0.0.1:7100".into(),
            round_period_ms: 1,
            round_timeout_ms: 500,
            batch_wait_ms: 1_000,
            requests_at_once: 8_192,
            large_requests_at_once: 128,
            root_waits_at_once: 4_096,
            limits: Limits::default(),
            feed: ClientSettings::default(),
            board: BoardSettings::default(),
            replica: rootbook_replica::Settings::default(),
        }
    }
}
