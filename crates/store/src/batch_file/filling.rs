//! Writing one slice of a [`BatchFile`] from the store.

use std::io;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_io::{File, Lane, Workers, drive};
use rootbook_protocol::{Hash, Record};

use super::BatchFile;
use super::index::Index;
use super::layout::{HASH_BYTES, RECORD_BYTES, Region};
use crate::error::HistoryError;
use crate::levels::Levels;
use crate::past_batch::{PastBatch, subtrees_at};
use crate::prefix::Prefix;
use crate::snapshots::leaves;

/// A piece has from half of this to all of it, and takes about 30 MB while it is made.
const PIECE_ENTRIES: u64 = 1 << 17;

#[derive(Debug, thiserror::Error)]
pub enum FillError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error("cannot write the batch's local copy: {0}")]
    Disk(#[from] io::Error),
}

/// Some whole branches, as the file has them.
#[derive(Default)]
struct Piece {
    bytes: Vec<u8>,
    branches: Vec<Hash>,
    /// Each twig's entries.
    counts: Vec<u32>,
}

impl Piece {
    async fn make(batch: PastBatch, region: Region, prefix: Prefix) -> Result<Self, HistoryError> {
        let records = batch.claimed_records(prefix).await?;
        let leaves = leaves(&records, batch.assets(), prefix)?;
        let twigs = subtrees_at(&leaves, prefix, region.twig_depth);
        let levels = region.twig_siblings();
        let mut piece = Self::default();
        piece.bytes.reserve(records.len() * RECORD_BYTES + twigs.len() * levels * HASH_BYTES);
        let mut records = records.iter();
        for twigs in twigs.chunks(1 << levels) {
            let branch = Levels::over(twigs);
            piece.branches.push(branch.at(Prefix::ROOT).hash);
            for (place, twig) in Prefix::ROOT.at(levels).zip(twigs) {
                for depth in 1..=levels {
                    let sibling = Prefix::new(depth, place.first_at(depth).number() ^ 1);
                    piece.bytes.extend(branch.at(sibling).hash.0);
                }
                let own = records.by_ref().take(twig.count as usize);
                own.for_each(|record| record.write(&mut piece.bytes));
                piece.counts.push(twig.count as u32);
            }
        }
        Ok(piece)
    }
}

/// The index comes last, so one that is read after a crash stands for the whole slice.
fn write_index(file: &dyn File, region: &Region, index: &Index) -> io::Result<()> {
    file.sync()?;
    file.write_at(region.start, &index.encode())?;
    file.sync()
}

impl BatchFile {
    /// Writes a slice, making so many pieces `at_once` on the threads of `lane`. `batch` is the one
    /// that it was opened with, or the same opened again.
    pub async fn fill(
        &self,
        batch: &PastBatch,
        slice: usize,
        (workers, lane): (&Arc<dyn Workers>, Lane),
        at_once: usize,
    ) -> Result<(), FillError> {
        let region = self.layout.regions()[slice];
        let batch = batch.for_reading(batch.cells().len());
        let pieces = region.signed.count.div_ceil(PIECE_ENTRIES).next_power_of_two();
        let depth = region.branch_depth.min(region.slice.depth() + pieces.ilog2() as usize);
        let make =
            |prefix| drive(workers.clone(), lane, Piece::make(batch.clone(), region, prefix));
        let pieces = Vec::from_iter(region.slice.at(depth).map(make));
        let mut pieces = stream::iter(pieces).buffered(at_once);
        let mismatch = || {
            let number = batch.front().header().batch;
            HistoryError::Mismatch(format!("what the store has for batch {number}"))
        };

        let mut branches = Vec::with_capacity(region.branches());
        let mut starts = Vec::with_capacity(region.twigs() + 1);
        let mut entries = 0;
        starts.push(0);
        while let Some(piece) = pieces.try_next().await? {
            let offset = region.offset_after(starts.len() - 1, entries);
            for count in piece.counts {
                entries += u64::from(count);
                starts.push(entries as u32);
            }
            // Any more would run into the next slice.
            if entries > region.signed.count {
                return Err(mismatch().into());
            }
            branches.extend(piece.branches);
            let file = self.file.clone();
            let write = move || {
                let written = file.write_at(offset, &piece.bytes);
                written.map(|()| file.start_writeback(offset, piece.bytes.len() as u64))
            };
            workers.run(lane, write).await?;
        }
        let index = Arc::new(Index::checked(&region, &branches, starts).ok_or_else(mismatch)?);
        let file = self.file.clone();
        let written = index.clone();
        workers.run(lane, move || write_index(&*file, &region, &written)).await?;
        *self.indexes[slice].write() = Some(index);
        Ok(())
    }
}
