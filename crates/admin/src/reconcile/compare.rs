//! One slice of the dump against the ledger's, both in path order.

use std::io;
use std::path::Path;

use rootbook_history::{Entry, Sink};
use rootbook_protocol::{Amount, OpenRecord};

use super::spill::{LineEntry, Spill, SpillReader, SpillWriter};

/// The line of an entry that the dump lacks. Real lines count from 1.
pub const NO_LINE: u64 = 0;

pub struct Comparison {
    dump: SpillReader,
    /// The ledger's side of each difference, with an amount of zero where it has no such entry.
    found: SpillWriter,
}

impl Comparison {
    pub fn new(dump: SpillReader, scratch: &Path) -> Self {
        Self { dump, found: SpillWriter::new(scratch) }
    }

    pub fn finish(mut self) -> io::Result<Spill> {
        self.note_missing_from_ledger(|_| true)?;
        Ok(self.found.finish())
    }

    fn note_missing_from_ledger(
        &mut self,
        is_passed: impl Fn(&LineEntry) -> bool,
    ) -> io::Result<()> {
        while let Some(LineEntry { record, line }) = self.dump.next_if(&is_passed)? {
            self.found
                .push(LineEntry { record: OpenRecord { amount: Amount::ZERO, ..record }, line })?;
        }
        Ok(())
    }
}

impl Sink for Comparison {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        for &(path, record) in entries {
            // A tag covers its account and asset. Most match, and then no path need be hashed.
            let is_same_entry = |dumped: &LineEntry| dumped.record.tag == record.tag;
            self.note_missing_from_ledger(|dumped| {
                !is_same_entry(dumped) && dumped.record.tag.path() < path
            })?;
            match self.dump.next_if(is_same_entry)? {
                Some(dumped) if dumped.record.amount == record.amount => {}
                Some(LineEntry { line, .. }) => self.found.push(LineEntry { record, line })?,
                None => self.found.push(LineEntry { record, line: NO_LINE })?,
            }
        }
        Ok(())
    }
}
