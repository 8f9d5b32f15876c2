//! The files around the one being written: full ones to delete or recycle, and the next one.
//!
//! All of this touches the folder, whose syncs are slow, so no append ever waits for it.

use std::io;
use std::sync::Arc;

use rootbook_io::Lane;

use super::Log;
use super::file::LogFile;
use super::record::Stamp;

pub struct Closed {
    pub file: Arc<LogFile>,
    pub highest_index: Option<u64>,
}

#[derive(Default)]
pub struct Shelf {
    /// Oldest first.
    closed: Vec<Closed>,
    next_sequence: u64,
    /// Until the file being written has synced the term, a closed file holds the only copy.
    pub term_is_safe: bool,
    pub spare: Option<Arc<LogFile>>,
    pub spare_wanted: bool,
    pub busy: bool,
}

enum Chore {
    Prepare { stamp: Stamp, spent: Option<Arc<LogFile>>, is_wanted: bool },
    Delete(Arc<LogFile>),
}

impl Shelf {
    pub fn new(closed: Vec<Closed>) -> Self {
        let next_sequence = closed.last().map_or(0, |last| last.file.stamp.sequence + 1);
        Self { closed, next_sequence, ..Self::default() }
    }

    pub fn close(&mut self, closed: Closed) {
        self.closed.push(closed);
    }

    pub fn next_stamp(&mut self, salt: u64) -> Stamp {
        self.next_sequence += 1;
        Stamp { sequence: self.next_sequence - 1, salt }
    }

    /// Files with entries go oldest first, since a later one may cancel an earlier one's entries.
    fn spent(&self, purged: u64) -> impl Iterator<Item = usize> {
        let needed = |closed: &Closed| closed.highest_index > Some(purged);
        let first_needed = self.closed.iter().position(needed).unwrap_or(usize::MAX);
        (0..self.closed.len())
            .filter(move |&at| at < first_needed || self.closed[at].highest_index.is_none())
    }

    /// A spent file holds account names, so it never waits: it is wiped for the spare, or deleted.
    fn has_chore(&self, purged: u64) -> bool {
        self.term_is_safe && (self.spare_wanted || self.spent(purged).next().is_some())
    }

    fn next_chore(&mut self, purged: u64, salt: impl FnOnce() -> u64) -> Option<Chore> {
        if !self.has_chore(purged) {
            return None;
        }
        let oldest = self.spent(purged).next();
        let spent = oldest.map(|at| self.closed.remove(at).file);
        if self.spare.is_none() {
            let (stamp, is_wanted) = (self.next_stamp(salt()), self.spare_wanted);
            return Some(Chore::Prepare { stamp, spent, is_wanted });
        }
        spent.map(Chore::Delete)
    }
}

impl Log {
    pub(super) fn tidy(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.failure.is_some() || state.shelf.busy || !state.shelf.has_chore(state.purged()) {
            return;
        }
        state.shelf.busy = true;
        drop(state);
        let log = self.clone();
        self.workers.spawn(Lane::Background, Box::new(move || log.do_chores()));
    }

    fn do_chores(&self) {
        while let Some(chore) = self.take_chore() {
            let done = match chore {
                Chore::Delete(file) => self.disk.remove(&file.stamp.file_name()),
                Chore::Prepare { stamp, spent, is_wanted } => {
                    let prepared = self.prepare(stamp, spent, is_wanted);
                    let shelf = &mut self.state.lock().shelf;
                    shelf.spare_wanted = false;
                    prepared.map(|spare| shelf.spare = spare)
                }
            };
            // The file being written just grows meanwhile, and the next start finds any stray.
            if let Err(error) = done {
                tracing::warn!(%error, "could not prepare or delete a log file");
            }
        }
        self.changed.send_replace(());
    }

    fn take_chore(&self) -> Option<Chore> {
        let mut state = self.state.lock();
        let purged = state.purged();
        let chore = match state.failure {
            None => state.shelf.next_chore(purged, || self.entropy.next_u64()),
            Some(_) => None,
        };
        state.shelf.busy = chore.is_some();
        chore
    }

    fn prepare(
        &self,
        stamp: Stamp,
        spent: Option<Arc<LogFile>>,
        is_wanted: bool,
    ) -> io::Result<Option<Arc<LogFile>>> {
        let size = self.settings.file_bytes;
        if let Some(spent) = spent {
            let name = spent.stamp.file_name();
            if (size..=size.saturating_mul(2)).contains(&spent.handle.size()?) {
                self.disk.rename(&name, &stamp.file_name())?;
                self.disk.sync()?;
                // Under its new salt no record counts, so a crash half-way leaves no damage.
                let spare = LogFile::open(&*self.disk, stamp)?;
                return spare.wipe(spare.handle.size()?).map(|()| Some(spare));
            }
            self.disk.remove(&name)?;
        }
        if !is_wanted || self.disk.free_bytes()? < size.saturating_add(self.settings.reserve_bytes)
        {
            return Ok(None);
        }
        let created = LogFile::create(&*self.disk, stamp, size);
        if created.is_err() {
            let _may_not_exist = self.disk.remove(&stamp.file_name());
        }
        created.map(Some)
    }
}
