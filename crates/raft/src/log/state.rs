//! All that memory knows of the log. It is behind one lock, which is never held across a disk call.

use std::io;
use std::sync::Arc;

use super::chain::{Chain, Slot};
use super::manifest::Manifest;
use super::pool::FilePool;
use super::record::Kind;
use super::writer::Writer;
use crate::{LogId, Members, NewestFlagged, Term};

/// Why the log takes no more writes until it is reloaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Reload once there is room.
    #[error("the disk is full")]
    Full,
    /// Reload, and copy what is missing from a peer.
    #[error("{0} can no longer be read")]
    Unreadable(String),
    /// Halt: the disk cannot be trusted to keep what it is given.
    #[error("writing the log failed: {0}")]
    Broken(String),
}

impl From<&io::Error> for Failure {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Broken(error.to_string()),
        }
    }
}

#[derive(Default)]
pub struct State {
    /// New at every load, since a load may have forgotten something.
    pub boot: u64,
    /// The newest term in which this node may have voted.
    pub term: Term,
    pub manifest: Option<Arc<Manifest>>,
    pub chain: Chain,
    pub committed: Option<LogId>,
    /// Where the log ended before it was damaged, until recovery has made that good.
    pub lost_up_to: Option<LogId>,
    /// Whether this load met damage, which may have been a passing fault.
    pub is_damaged: bool,
    pub failure: Option<Failure>,
    /// Whether recovery has vouched for this load.
    pub(super) joined: bool,
    pub(super) writer: Writer,
    pub(super) pool: FilePool,
}

impl State {
    pub fn applied(&self) -> Option<LogId> {
        self.manifest.as_ref().map(|manifest| manifest.checkpoint.applied)
    }

    pub fn is_empty(&self) -> bool {
        self.chain.last().is_none()
    }

    /// By the newest entry, committed or not, as Raft has it.
    pub fn members(&self) -> Members {
        self.members_at(u64::MAX)
    }

    pub fn members_at(&self, index: u64) -> Members {
        let Some(manifest) = &self.manifest else { return Members::default() };
        let later = self.chain.members(manifest.checkpoint.applied.index + 1..=index);
        later.unwrap_or(&manifest.members).clone()
    }

    /// The checkpoint, if the log is known to lack nothing that this node ever acknowledged.
    pub fn trusted(&self) -> Option<&Arc<Manifest>> {
        self.manifest.as_ref().filter(|_| self.joined && self.failure.is_none())
    }

    pub fn newest_flagged(&self) -> Option<NewestFlagged> {
        let checkpoint = self.manifest.as_ref()?.checkpoint.clone();
        let mut slots = self.chain.slots(checkpoint.applied.index + 1..u64::MAX);
        let flagged = slots.rfind(|slot| slot.kind == Kind::Flagged);
        Some((flagged.map(|slot| slot.head.clone()), checkpoint))
    }

    /// Whether no job is writing to the disk.
    pub fn is_idle(&self) -> bool {
        !self.writer.busy && self.writer.queued.waiters.is_empty() && !self.pool.busy
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.writer.unsynced_bytes
    }

    /// The index up to which a purge leaves `entries` or `bytes` behind the checkpoint, whichever
    /// is less.
    pub fn surplus(&self, entries: u64, bytes: u64) -> u64 {
        let applied = self.applied().map_or(0, |id| id.index);
        let (oldest, mut kept_bytes) = (applied.saturating_sub(entries), 0);
        let is_too_much = |slot: &&Slot| {
            kept_bytes += slot.size();
            kept_bytes > bytes
        };
        let newest_first = &mut self.chain.slots(oldest + 1..applied + 1).rev();
        newest_first.find(is_too_much).map_or(oldest, |slot| slot.id.index)
    }

    /// The index up to which no file is needed any more.
    pub(super) fn purged(&self) -> u64 {
        let index = |id: Option<LogId>| id.map_or(0, |id| id.index);
        index(self.chain.base()).min(index(self.applied()))
    }

    pub(super) fn health(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |failure| Err(io::Error::other(failure)))
    }
}
