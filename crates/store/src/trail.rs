//! What the window still needs of the past, once folding has run ahead of it.
//!
//! A store that is short of memory must fold changes before their versions leave the window. The
//! segment on disk then stays behind, so that a restart and a snapshot piece still reach the whole
//! window, and the changes go to a file. That file has no name, and is never synced: a restart
//! replays the same batches again.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rootbook_host::{Disk, File};
use rootbook_lanes::Hashable;

use crate::Piece;
use crate::segment::Purpose;

/// A segment that the live tree has left behind, and the changes since, up to the next such
/// segment or the live one.
#[derive(Clone)]
pub struct Stretch<R> {
    pub base: Piece<R>,
    file: Arc<dyn File>,
    /// Each batch, and the places of its records in the file. They are in path order.
    runs: Vec<(u64, Range<u64>)>,
}

impl<R: Hashable> Stretch<R> {
    pub fn new(disk: &dyn Disk, base: Piece<R>) -> io::Result<Self> {
        let name = Purpose::Trailing.draft_name(base.slice());
        let file = disk.create(&name)?;
        disk.remove(&name)?;
        Ok(Self { base, file, runs: Vec::new() })
    }

    /// Clones share the file, and none of them reads past its own last batch.
    pub fn push(&mut self, batch: u64, changes: &[R]) -> io::Result<()> {
        let first = self.runs.last().map_or(0, |(_, places)| places.end);
        let mut bytes = Vec::with_capacity(changes.len() * R::BYTES);
        changes.iter().for_each(|record| record.write(&mut bytes));
        self.file.write_at(first * R::BYTES as u64, &bytes)?;
        self.runs.push((batch, first..first + changes.len() as u64));
        Ok(())
    }

    /// The places of the changes of each batch up to `last`, oldest first.
    pub fn runs(&self, last: u64) -> impl Iterator<Item = Range<u64>> {
        self.runs.iter().filter(move |(batch, _)| *batch <= last).map(|(_, places)| places.clone())
    }

    /// Unchecked, since whoever asks rehashes them.
    pub fn read(&self, places: Range<u64>) -> io::Result<Vec<R>> {
        let mut bytes = vec![0; (places.end - places.start) as usize * R::BYTES];
        self.file.read_at(places.start * R::BYTES as u64, &mut bytes)?;
        Ok(bytes.chunks_exact(R::BYTES).map(R::read).collect())
    }
}
