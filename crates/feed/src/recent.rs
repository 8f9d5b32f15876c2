//! The answer to a feed server's `GET /v1/recent`.

use rootbook_protocol::{BatchId, BatchNumber, PublicKey, Root, Slicing};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    /// Newest first.
    pub roots: Vec<RecentRoot>,
    pub auditors: Vec<AuditorTime>,
    /// From the newest root's header.
    pub slice_bits: Option<Slicing>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentRoot {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub root: Root,
    pub time_ms: u64,
    /// How long the feed server has had it, unless that is longer than its process has run.
    pub age_ms: Option<u64>,
    pub cosigners: usize,
    /// Whether they meet the trust file's demands.
    pub is_cosigned: bool,
    /// How long that took from its close, unless the batch is older than the feed server's process.
    pub cosigned_ms: Option<u64>,
}

/// The newest cosignature that was timed under one key, from when its batch reached the feed server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditorTime {
    pub key: PublicKey,
    pub batch: BatchNumber,
    pub latency_ms: u64,
}
