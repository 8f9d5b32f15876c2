//! All the cosignatures in memory, and which of them the log lacks.

use rootbook_protocol::{BatchNumber, Cosignature};
use rootbook_store::Coverage;

use super::outbox::Outbox;
use super::window::Window;

/// Past this, as while the disk hangs, the next write replaces the log instead.
const MOST_UNLOGGED: usize = 1 << 16;

pub(super) struct Held {
    pub(super) window: Window,
    pub(super) outbox: Outbox,
    /// What the store has of this node's own headers.
    pub(super) packed: Coverage,
    /// How many have been added since the start.
    pub(super) additions: u64,
    unlogged: Option<Vec<Cosignature>>,
}

/// What a feed server's outbox takes.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub(super) last_batch: BatchNumber,
    pub(super) per_auditor: usize,
}

#[derive(Debug)]
pub(super) struct NoRoom;

pub(super) enum Write {
    Append { after: usize, new: Vec<Cosignature> },
    Replace(Vec<Cosignature>),
}

impl Held {
    pub(super) fn new(keep_batches: usize) -> Self {
        Self {
            window: Window::new(keep_batches),
            outbox: Outbox::default(),
            packed: Coverage::unknown(),
            additions: 0,
            unlogged: None,
        }
    }

    /// Auditors post their newest again every few seconds, which must not cost a look at the store.
    pub(super) fn is_for_outbox(&self, new: &Cosignature, room: Room) -> bool {
        let is_stored = self.window.has(new) && self.packed.has(new);
        new.batch <= room.last_batch && !is_stored && self.outbox.wants(new)
    }

    /// The window takes it even if the outbox is full, so that receipts do not wait for the store.
    pub(super) fn add(&mut self, new: Cosignature, room: Option<Room>) -> Result<(), NoRoom> {
        let room = room.filter(|&room| self.is_for_outbox(&new, room));
        let fits = room.map(|room| self.outbox.count_of(new.auditor) < room.per_auditor);
        if fits == Some(true) {
            self.outbox.add(new);
        }
        if self.window.add(new) || fits == Some(true) {
            self.additions += 1;
            self.unlogged.take_if(|unlogged| unlogged.len() == MOST_UNLOGGED);
            self.unlogged.iter_mut().for_each(|unlogged| unlogged.push(new));
        }
        if fits == Some(false) { Err(NoRoom) } else { Ok(()) }
    }

    /// What brings a log of so many sound `records` up to date. The caller must write it, or else
    /// pass `None` next time.
    pub(super) fn next_write(&mut self, records: Option<usize>) -> Write {
        let worth_keeping = 4 * self.window.len().max(self.outbox.len());
        match (records, self.unlogged.replace(Vec::new())) {
            (Some(after), Some(new)) if after <= worth_keeping => Write::Append { after, new },
            _ => {
                let newest = self.window.since(0).map(|(_, one)| one);
                let older = self.outbox.all().filter(|one| !self.window.has(one));
                Write::Replace(older.chain(newest).copied().collect())
            }
        }
    }
}
