//! Bounds the log that waits for somebody slow, so that it fills no disk.
//!
//! - A follower whose state machine is too far behind takes no entries, as if it were paused. That
//!   only delays messages, so Raft stays safe, and it still answers heartbeats, votes and checkpoints.
//! - A leader ends the stream of a follower that holds up its purge for too long, since openraft keeps
//!   whatever a stream has yet to send.
//!
//! Either follower gets a checkpoint once the leader has purged past it. All that the checkpoint skips
//! was by then committed without it. `tests/backlog_model.rs` checks these rules.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_io::reached;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Settings;
use crate::log::{Log, Logged, State};
use crate::rpc::messages::Append;

/// Of the disk that is free without it, the backlog may take one part in this many. What the state
/// machine makes of the entries needs the rest.
const DISK_SHARES: u64 = 4;

pub struct Backlog {
    log: Arc<Log>,
    limit: Amount,
    settings: Settings,
    /// The last entry that the state machine has been given.
    read: AtomicU64,
    /// Entries up to here are taken whatever the backlog.
    wanted: AtomicU64,
    /// The state machine has asked to drop the entries up to here.
    pub purge_index: watch::Sender<u64>,
}

#[derive(Clone, Copy)]
struct Amount {
    entries: u64,
    bytes: u64,
}

impl Amount {
    fn of(state: &State, indexes: Range<u64>) -> Self {
        let (entries, bytes) = state.chain.measure(indexes);
        Self { entries, bytes }
    }

    fn exceeds(self, limit: Self) -> bool {
        self.entries > limit.entries || self.bytes > limit.bytes
    }

    fn halved(self) -> Self {
        Self { entries: self.entries / 2, bytes: self.bytes / 2 }
    }
}

impl Backlog {
    pub fn new(log: &Arc<Log>, settings: &Settings) -> Self {
        Self {
            log: log.clone(),
            limit: Amount { entries: settings.backlog_entries, bytes: settings.backlog_bytes },
            settings: settings.clone(),
            read: AtomicU64::new(0),
            wanted: AtomicU64::new(0),
            purge_index: watch::Sender::new(0),
        }
    }

    pub fn note_read(&self, index: u64) {
        self.read.store(index, Relaxed);
    }

    /// For a state machine that can go on only from a checkpoint at `index`.
    pub fn want_up_to(&self, index: u64) {
        self.wanted.fetch_max(index, Relaxed);
    }

    /// Returns once a follower may take this message.
    pub async fn until_room_for(&self, append: &Append, entries: &[Logged]) {
        // A new leader needs this node's log to commit, and this node may be waiting for a batch that
        // the leader can publish only then.
        let has_committed = append.committed.is_some_and(|id| id.term == append.leader.term);
        let Some(first) = entries.first().filter(|_| has_committed) else { return };
        let is_wanted = || first.id.index <= self.wanted.load(Relaxed);
        if is_wanted() || !self.is_over(|limit| limit).await {
            return;
        }
        reached!("raft: a follower that is far behind takes no entries");
        tracing::info!("this node is too far behind its log, and takes no more of it for now");
        while !is_wanted() && self.is_over(Amount::halved).await {
            sleep(self.settings.heartbeat()).await;
        }
    }

    /// Only what is committed counts. The state machine can get through that unaided, while an
    /// uncommitted entry may be waiting for the next.
    async fn is_over(&self, scaled: fn(Amount) -> Amount) -> bool {
        let unread = self.log.look(|state| {
            let [applied, committed] =
                [state.applied(), state.committed].map(|id| id.map_or(0, |id| id.index));
            Amount::of(state, self.read.load(Relaxed).max(applied) + 1..committed + 1)
        });
        let mut limit = self.limit;
        // Counting takes another thread, for which a level node must not wait.
        if unread.bytes > self.settings.message_bytes {
            let share = self.log.free_bytes().await.saturating_add(unread.bytes) / DISK_SHARES;
            limit.bytes = limit.bytes.min(share);
        }
        unread.exceeds(scaled(limit))
    }

    /// On a leader: returns once a follower that has the entries up to `acknowledged` holds up too much.
    pub async fn until_left_behind(&self, acknowledged: u64) {
        let is_too_much = |&purge_index: &u64| {
            let held_up = |state: &State| {
                let applied = state.applied().map_or(0, |id| id.index);
                Amount::of(state, acknowledged + 1..purge_index.min(applied) + 1)
            };
            purge_index > acknowledged && self.log.look(held_up).exceeds(self.limit)
        };
        let mut purge_index = self.purge_index.subscribe();
        drop(purge_index.wait_for(is_too_much).await.expect("this holds the sender"));
        reached!("raft: a slow follower is left for a checkpoint");
    }
}
