//! The files around the one being written: full ones to delete or recycle, and the next one.
//!
//! All of this touches the folder, whose syncs are slow, so no append ever waits for it.

use std::sync::Arc;

use super::file::LogFile;
use super::record::Stamp;

pub struct Closed {
    pub file: Arc<LogFile>,
    pub highest_index: Option<u64>,
}

#[derive(Default)]
pub struct FilePool {
    /// Oldest first.
    closed: Vec<Closed>,
    next_sequence: u64,
    /// Until the file being written has synced the term, a closed file holds the only copy.
    pub term_is_safe: bool,
    /// The sequence of that file.
    term_file: Option<u64>,
    pub spare: Option<Arc<LogFile>>,
    pub spare_wanted: bool,
    pub busy: bool,
}

pub enum Chore {
    Prepare { stamp: Stamp, spent: Option<Arc<LogFile>>, is_wanted: bool },
    Delete(Arc<LogFile>),
}

impl FilePool {
    pub fn new(closed: Vec<Closed>, term_file: Option<u64>) -> Self {
        let next_sequence = closed.last().map_or(0, |last| last.file.stamp.sequence + 1);
        Self { closed, next_sequence, term_file, ..Self::default() }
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

    /// While no chore can be done: all spent files, oldest first, but for the one with the term.
    pub fn take_spent(&mut self, purged: u64) -> Vec<Arc<LogFile>> {
        let spent = self.spent(purged).map(|at| self.closed[at].file.clone());
        let may_go = |file: &Arc<LogFile>| !self.term_is_safe && !self.has_term(file);
        let spent = Vec::from_iter(spent.filter(may_go));
        self.closed.retain(|closed| !spent.iter().any(|file| Arc::ptr_eq(file, &closed.file)));
        spent
    }

    /// Whether a file of spent entries stays only for the term.
    pub fn is_term_in_the_way(&self, purged: u64) -> bool {
        let mut spent = self.spent(purged).map(|at| &self.closed[at]);
        !self.term_is_safe && spent.any(|it| it.highest_index.is_some() && self.has_term(&it.file))
    }

    fn has_term(&self, file: &LogFile) -> bool {
        Some(file.stamp.sequence) == self.term_file
    }

    /// A spent file holds account names, so it never waits: it is wiped for the spare, or deleted.
    pub fn has_chore(&self, purged: u64) -> bool {
        self.term_is_safe && (self.spare_wanted || self.spent(purged).next().is_some())
    }

    pub fn next_chore(&mut self, purged: u64, salt: impl FnOnce() -> u64) -> Option<Chore> {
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
