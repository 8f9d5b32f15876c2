//! Where a rebuild puts its entries.

use std::io;

use rootbook_protocol::{OpenRecord, Path};

pub type Entry = (Path, OpenRecord);

/// Where one slice's entries go. They are known to be right only once the sink is handed back.
pub trait Sink: Send + 'static {
    /// Takes the next entries, in path order. It may block.
    fn push(&mut self, entries: &[Entry]) -> io::Result<()>;
}

impl Sink for Vec<Entry> {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        self.extend_from_slice(entries);
        Ok(())
    }
}

/// Keeps nothing, for a rebuild that is only a check.
impl Sink for () {
    fn push(&mut self, _: &[Entry]) -> io::Result<()> {
        Ok(())
    }
}
