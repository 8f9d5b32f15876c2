//! One slice of the dump against the ledger's, both in path order.

use std::io;
use std::path::Path;

use rootbook_history::{Entry, Sink};
use rootbook_protocol::{Amount, OpenRecord};

use super::tape::{Lined, Player, Recorder, Tape};

/// The line of an entry that the dump lacks. Real lines count from 1.
pub const NO_LINE: u64 = 0;

pub struct Comparison {
    dump: Player,
    /// The ledger's side of each difference, with an amount of zero where it has no such entry.
    found: Recorder,
}

impl Comparison {
    pub fn new(dump: Player, scratch: &Path) -> Self {
        Self { dump, found: Recorder::new(scratch) }
    }

    pub fn finish(mut self) -> io::Result<Tape> {
        self.note_missing_from_ledger(|_| true)?;
        Ok(self.found.finish())
    }

    fn note_missing_from_ledger(&mut self, is_passed: impl Fn(&Lined) -> bool) -> io::Result<()> {
        while let Some(Lined { record, line }) = self.dump.next_if(&is_passed)? {
            self.found
                .push(Lined { record: OpenRecord { amount: Amount::ZERO, ..record }, line })?;
        }
        Ok(())
    }
}

impl Sink for Comparison {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        for &(path, record) in entries {
            // A tag covers its account and asset. Most match, and then no path need be hashed.
            let is_same_entry = |dumped: &Lined| dumped.record.tag == record.tag;
            self.note_missing_from_ledger(|dumped| {
                !is_same_entry(dumped) && dumped.record.tag.path() < path
            })?;
            match self.dump.next_if(is_same_entry)? {
                Some(dumped) if dumped.record.amount == record.amount => {}
                Some(Lined { line, .. }) => self.found.push(Lined { record, line })?,
                None => self.found.push(Lined { record, line: NO_LINE })?,
            }
        }
        Ok(())
    }
}
