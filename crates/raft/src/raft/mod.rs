//! openraft, fitted to our log and our calls.

pub mod convert;
mod machine;
mod network;
mod runtime;
mod storage;
#[cfg(test)]
mod suite;

use std::sync::Arc;
use std::{fmt, io};

use openraft::impls::leader_id_std::LeaderId;
use openraft::{Config, SnapshotPolicy};

use serde::{Deserialize, Serialize};

use self::machine::Machine;
use self::network::Network;
use self::storage::Storage;
use crate::log::{Kind, Manifest};
use crate::members::id_of;
use crate::node::Node;
use crate::proposals::Receipt;
use crate::{Command, Seat, Settings};

openraft::declare_raft_types!(
    pub Types:
        D = Data,
        R = (),
        Node = Tenant,
        // One leader a term, as in the Raft paper, so a term and an index name an entry.
        LeaderId = LeaderId<u64, u64>,
        AsyncRuntime = runtime::Runtime,
);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Metrics = openraft::RaftMetrics<Types>;
pub type Vote = openraft::Vote<LeaderId<u64, u64>>;

/// A vote for this id lets a node follow the term's leader, and grant nothing in the term.
const NOBODY: u64 = u64::MAX;
/// A leader refuses writes once its lease has run out, which on a long link would be always. So the
/// lease never does. Votes go round it, and nothing is read under it.
const LEASE_MS: u64 = 1 << 32;
/// Messages are limited in bytes, by the log's reader. This only bounds a run of tiny entries.
const ENTRIES_PER_MESSAGE: u64 = 1024;

/// What openraft keeps about a node. With whether it votes, that gives its [`Seat`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    name: String,
    is_leaving: bool,
    is_removed: bool,
}

impl Tenant {
    pub fn new(name: &str, seat: Seat) -> Self {
        let is_leaving = matches!(seat, Seat::Leaving | Seat::Retired);
        Self { name: name.into(), is_leaving, is_removed: seat == Seat::Removed }
    }

    fn seat(&self, votes: bool) -> Seat {
        match (votes, self.is_leaving) {
            (true, false) => Seat::Voter,
            (true, true) => Seat::Leaving,
            _ if self.is_removed => Seat::Removed,
            (false, true) => Seat::Retired,
            (false, false) => Seat::Learner,
        }
    }
}

/// What openraft carries in an entry.
pub enum Data {
    Whole {
        kind: Kind,
        command: Command,
        receipt: Option<Receipt>,
    },
    /// Left on disk, because openraft wants no more than the entry's id.
    Unread,
}

impl fmt::Debug for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Whole { kind, command, .. } => write!(f, "{kind:?} {command:?}"),
            Self::Unread => f.write_str("Unread"),
        }
    }
}

impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

pub fn config(settings: &Settings) -> io::Result<Arc<Config>> {
    // Its heartbeats tell a leader that it still leads. Followers go by their own pings.
    let heartbeat_ms = 5 * settings.heartbeat_ms;
    let config = Config {
        heartbeat_interval: heartbeat_ms,
        // With its timer off, this is only how long an heir waits for the leader's last entries.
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
pub async fn start(node: &Node, manifest: &Manifest) -> io::Result<Raft> {
    // openraft takes all that it finds at start for durable.
    node.log.flush().await?;
    let vote = Vote::new(node.log.look(|state| state.term), NOBODY);
    let raft = Raft::new(
        id_of(node.name()),
        config(&node.settings)?,
        Network::new(node),
        Storage::new(node.log.clone(), Some(vote)),
        Machine::new(node.log.clone(), manifest),
    );
    runtime::with_entropy(node.entropy.clone(), raft).await.map_err(io::Error::other)
}
