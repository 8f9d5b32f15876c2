//! Our log as openraft's. Its core awaits these calls, so only a new term waits for the disk.

use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;

use super::convert::{self, RaftEntry, RaftId};
use super::{Data, Types, Vote};
use crate::Term;
use crate::log::{Log, Logged, Slot};

#[derive(Clone)]
pub struct Storage {
    log: Arc<Log>,
    view: Arc<Mutex<View>>,
}

/// What openraft believes that the log itself does not.
struct View {
    /// Only its term is on disk.
    vote: Option<Vote>,
    /// Entries from here on are truncated, but stay in the log until something replaces them.
    /// Before a snapshot, openraft truncates even committed entries, if it was restarted since
    /// they were committed, and a recovery must not miss those.
    hidden_from: u64,
}

impl Storage {
    pub fn new(log: Arc<Log>, vote: Option<Vote>) -> Self {
        Self { log, view: Arc::new(Mutex::new(View { vote, hidden_from: u64::MAX })) }
    }

    fn visible(&self, indexes: Range<u64>) -> Range<u64> {
        indexes.start..indexes.end.min(self.view.lock().hidden_from)
    }
}

impl RaftLogReader<Types> for Storage {
    /// openraft scans the log with this at start and to apply it, and never looks at a command.
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<RaftEntry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        let entry = |slot: &Slot| match slot.cached() {
            Some(whole) => convert::entry(whole),
            None => {
                RaftEntry { log_id: slot.id.into(), payload: EntryPayload::Normal(Data::Unread) }
            }
        };
        let indexes = self.visible(start..end);
        Ok(self.log.look(|state| state.chain.slots(indexes).map(entry).collect()))
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        let indexes = self.visible(start..end);
        let slots = self.log.look(|state| self.log.first_slots(state, indexes));
        Ok(self.log.clone().read(slots).await?.into_iter().map(convert::entry).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.view.lock().vote)
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let indexes = self.visible(0..u64::MAX);
        let (purged, last) = self.log.look(|state| {
            (state.chain.base(), state.chain.slots(indexes).next_back().map(|slot| slot.id))
        });
        let last_log_id = last.or(purged).map(Into::into);
        Ok(LogState { last_purged_log_id: purged.map(Into::into), last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.log.save_term(Term(vote.leader_id.term)).await?;
        self.view.lock().vote = Some(*vote);
        Ok(())
    }

    /// The earliest that openraft tells of a commit. It is not kept: a new leader commits again.
    async fn save_committed(&mut self, committed: Option<RaftId>) -> io::Result<()> {
        if let Some(id) = committed {
            self.log.note_committed(id.into());
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
    {
        let (entries, receipts): (Vec<Logged>, Vec<_>) =
            entries.into_iter().map(convert::logged).unzip();
        // Receipts go first, so that a proposer knows an entry's id by the time it hears of it.
        for (entry, receipt) in entries.iter().zip(receipts) {
            if let Some(receipt) = receipt {
                receipt.logged(entry.id);
            }
        }
        self.log.append(entries, Box::new(|result| flushed.io_completed(result)));
        self.view.lock().hidden_from = u64::MAX;
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<RaftId>) -> io::Result<()> {
        let mut view = self.view.lock();
        view.hidden_from = view.hidden_from.min(last.map_or(0, |id| id.index() + 1));
        Ok(())
    }

    async fn purge(&mut self, through: RaftId) -> io::Result<()> {
        self.log.purge(through.into());
        Ok(())
    }
}
