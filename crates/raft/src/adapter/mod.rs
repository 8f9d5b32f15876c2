//! openraft, fitted to our log and our calls.

pub mod convert;
mod machine;
mod network;
mod runtime;
mod storage;
#[cfg(test)]
mod suite;
mod types;

use std::io;
use std::sync::Arc;

use openraft::{Config, SnapshotPolicy};
use rootbook_io::Entropy;

use self::machine::Machine;
pub use self::network::Network;
use self::storage::Storage;
pub use self::types::{Data, Metrics, NodeInfo, Outcome, Receipt, Types, Vote};
use crate::Settings;
use crate::log::{Log, Manifest};
use crate::members::id_of;

pub type Raft = openraft::Raft<Types, Machine>;

/// A vote for this id lets a node follow the term's leader, and grant nothing in the term.
const NOBODY: u64 = u64::MAX;
/// A leader refuses writes once its lease has run out, which on a long link would be always. So the
/// lease never does. Votes go round it, and nothing is read under it.
const LEASE_MS: u64 = 1 << 32;
/// Messages are limited in bytes, by the log's reader. This only bounds a run of tiny entries.
const ENTRIES_PER_MESSAGE: u64 = 1024;

pub fn config(settings: &Settings) -> io::Result<Arc<Config>> {
    // Its heartbeats tell a leader that it still leads. Followers go by their own pings.
    let heartbeat_ms = 5 * settings.heartbeat_ms;
    let config = Config {
        heartbeat_interval: heartbeat_ms,
        // With its timer off, this is only how long a target waits for the leader's last entries.
        election_timeout_min: settings.stall_ms.max(heartbeat_ms + 1),
        election_timeout_max: LEASE_MS,
        backoff: Some(format!("{}ms", 2 * settings.heartbeat_ms)),
        max_payload_entries: ENTRIES_PER_MESSAGE,
        broadcast_submitted_on_append: Some(true),
        // `election.rs` says when to campaign.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Not a safety measure: without it, a leader never catches up a disk that lost entries.
        allow_log_reversion: Some(true),
        // The state machine says when to take a checkpoint and what to purge.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Config::default()
    };
    let checked = config.validate().map(Arc::new);
    checked.map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))
}

/// Starts Raft as a follower that has already used up its vote in the log's term.
pub async fn start(
    name: &str,
    settings: &Settings,
    log: &Arc<Log>,
    entropy: &Arc<dyn Entropy>,
    network: Network,
    manifest: &Manifest,
) -> io::Result<Raft> {
    // openraft takes all that it finds at start for durable.
    log.flush().await?;
    let vote = Vote::new(log.look(|state| state.term.0), NOBODY);
    let raft = Raft::new(
        id_of(name),
        config(settings)?,
        network,
        Storage::new(log.clone(), Some(vote)),
        Machine::new(log.clone(), manifest),
    );
    runtime::with_entropy(entropy.clone(), raft).await.map_err(io::Error::other)
}
