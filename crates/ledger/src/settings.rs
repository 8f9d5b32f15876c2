//! Every size and period of a ledger node. None of them affects a result.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How many commands a leader keeps in its log unsealed, from 1 to 32.
    pub max_unsealed: usize,
    /// How many more may be arriving or waiting for room. Further ones are refused at once.
    pub max_waiting: usize,
    /// How long one may wait for room before it is refused.
    pub queue_wait_ms: u64,
    /// A leader logs an open batch's rows once this many are waiting, and every node then applies
    /// them. Fewer leave less for the close, and cost more syncs and hashing.
    pub step_rows: u32,
    /// While an earlier command has no seal, a batch's first rows wait until there are this many.
    pub backlog_rows: u32,
    /// A leader takes no batch while its archive has more than this many still to sync.
    pub max_unarchived: u64,
    /// Nor while deltas of more than this wait for the store. They stay on every node's disk. The
    /// default is four hours of 100,000 changes a second.
    pub max_unstored_bytes: u64,
    /// How long a start waits for each follower to show its newest header, and for auditors to
    /// reach a relay that has just come up.
    pub canvass_ms: u64,
    pub checkpoint_ms: u64,
    /// Behind its checkpoint the log keeps this many entries for slow followers, unless
    /// `log_kept_bytes` of rows come to fewer.
    pub log_kept_entries: u64,
    pub log_kept_bytes: u64,
    /// The roster names of the node's workers. With none, its tree is in its own process.
    #[serde(skip)]
    pub workers: Vec<String>,
    /// How long after a command is sealed a head waits for its workers. Then it takes the batch from a
    /// peer, and gives no results until they are level.
    pub worker_patience_ms: u64,
    pub keeper: rootbook_store::KeeperSettings,
    pub consensus: rootbook_raft::Settings,
    pub replica: rootbook_replica::Settings,
    pub feed: rootbook_feed::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_unsealed: 4,
            max_waiting: 16,
            queue_wait_ms: 2000,
            step_rows: 256,
            backlog_rows: 4096,
            max_unarchived: 64,
            max_unstored_bytes: 72_000_000_000,
            canvass_ms: 1000,
            checkpoint_ms: 1000,
            log_kept_entries: 100_000,
            log_kept_bytes: 256 << 20,
            workers: Vec::new(),
            worker_patience_ms: 100,
            keeper: Default::default(),
            consensus: Default::default(),
            replica: Default::default(),
            feed: Default::default(),
        }
    }
}

impl Settings {
    /// For the replica of a ledger node or a worker, which also keeps what the store's cells need.
    pub fn of_tree(&self) -> rootbook_replica::Settings {
        let mut settings = self.replica.clone();
        settings.store.row_depth = rootbook_store::MAX_CELL_DEPTH as u32;
        settings
    }

    pub(crate) fn queue_wait(&self) -> Duration {
        Duration::from_millis(self.queue_wait_ms)
    }
}
