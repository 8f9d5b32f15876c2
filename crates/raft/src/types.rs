//! What the log holds, and what it tells the state machine above it.

use std::fmt;
use std::ops::Add;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Raft's count of elections. A term has at most one leader.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Term(pub u64);

impl Add<u64> for Term {
    type Output = Self;

    fn add(self, elections: u64) -> Self {
        Self(self.0 + elections)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Names one entry for ever. Later terms sort higher, as in Raft's "up to date" rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    pub term: Term,
    pub index: u64,
}

impl LogId {
    /// Where `init` leaves every log.
    pub const GENESIS: Self = Self { term: Term(0), index: 0 };
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.index, self.term)
    }
}

/// Opaque bytes, in two parts so that a leader can label a large request without copying it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Command {
    /// At most [`Command::MAX_HEAD_BYTES`].
    pub head: Bytes,
    /// At most [`Command::MAX_BODY_BYTES`].
    pub body: Bytes,
    /// Whether [`Consensus::newest_flagged`](crate::Consensus::newest_flagged) reports it.
    pub flagged: bool,
}

impl Command {
    pub const MAX_HEAD_BYTES: usize = 64 << 10;
    pub const MAX_BODY_BYTES: usize = 256 << 20;
}

/// Sizes only: the contents hold account names, and must stay out of logs.
impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Command({} + {} bytes)", self.head.len(), self.body.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: LogId,
    /// `None` in the first entry of each term, and nowhere else.
    pub command: Option<Command>,
}

/// How far the state machine has durably come. It is also all that a snapshot carries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// A committed entry. The state covers it and everything before it.
    pub applied: LogId,
    /// At most [`Checkpoint::MAX_STATE_BYTES`].
    pub state: Bytes,
}

impl Checkpoint {
    pub const MAX_STATE_BYTES: usize = 16 << 20;
}

/// What happened to this node's log, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Forget every earlier event, and start from this checkpoint. It is always the first event,
    /// and comes again when a peer sends a checkpoint because this node is too far behind.
    /// Restoring may take minutes: the log goes on being replicated meanwhile.
    Restore(Checkpoint),
    /// The next entry, whether new or found on disk. It may be neither synced nor committed.
    /// Indexes may skip, since the log keeps a few entries for itself.
    Appended(Entry),
    /// The entries from this index on are gone. None of them was reported as committed.
    Truncated { from: u64 },
    /// This entry and all before it are committed. All of them were reported as appended.
    /// A leader's entry can be committed before its own disk holds it.
    Committed(LogId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub phase: Phase,
    /// The newest term that this node knows of.
    pub term: Term,
    /// Whether this node won `term`. It may have been deposed and not know it yet.
    pub leading: bool,
    /// The roster name of the leader of `term`, if known.
    pub leader: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Making sure that its disk is not an old one. Until then it neither votes nor answers.
    Joining {
        waiting_for: String,
    },
    Voting,
    /// Out of the cluster for now, and back by itself once there is room.
    DiskFull,
    /// Out of the cluster until restarted. It still answers peers' polls, unless a write or sync
    /// failed: then it cannot vouch for its log, and others may be waiting for that restart.
    Halted {
        reason: String,
    },
}

/// What a command that every node computes cost this one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// All of its computing, which shows how quick the processor is.
    pub total: Duration,
    /// From its last entry to its result, which shows whether that makes anybody wait.
    pub delay: Duration,
}

/// The command is in no log, and never will be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("this node does not lead the term")]
    NotLeader,
    #[error("the command is larger than the log allows")]
    TooLarge,
    #[error("the leader's disk is full")]
    DiskFull,
}

/// No majority confirmed a leader in time. Try again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no leader is confirmed by a majority")]
pub struct NoQuorum;

/// The head of the newest flagged command after the checkpoint, synced or not, and the checkpoint.
pub type NewestFlagged = (Option<Bytes>, Checkpoint);
