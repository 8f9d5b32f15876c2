//! Proving a version that is in the window and no longer in memory.
//!
//! Its records are merged from a segment and each batch's changes since, and the whole slice is
//! hashed as they stream by. That takes a few MiB whatever the size of the slice.

mod merge;
mod walks;

use std::ops::Range;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Path, PathProof};

use self::merge::{Blocks, Merge};
use self::walks::Walks;
use crate::overlay::Link;
use crate::segment::BLOCK_RECORDS;
use crate::tree::dangling;
use crate::{Error, Reader};

/// Of each batch's changes, this many are in memory at a time.
const BLOCK_CHANGES: usize = 128;

impl<R: Hashable> Reader<R> {
    /// What [`Pinned::prove`](crate::Pinned::prove) gives for each of `paths`, at any batch that is
    /// [`Self::provable`]. It reads and hashes the whole slice, once for all of them.
    pub fn prove_from_disk(
        &self,
        batch: u64,
        paths: &[Path],
        assets: &AssetList,
    ) -> Result<Vec<(PathProof, Option<R>)>, Error> {
        paths.iter().try_for_each(|path| self.shared.require_inside(path))?;
        let (sources, most_entries) = self.sources(batch)?;
        let lanes = self.shared.store.lanes;
        let mut walks = Walks::new(lanes, self.shared.prefix, most_entries, paths, assets);
        let mut merge = Merge::new(lanes, sources)?;
        while let Some((path, record)) = merge.next()? {
            walks.push(path, record)?;
        }
        walks.finish()
    }

    /// A segment and then each batch's changes up to `batch`, and how many records those are. They
    /// hold no window, which would keep later batches from reusing memory.
    fn sources(&self, batch: u64) -> Result<(Vec<Blocks<'_, R>>, u64), Error> {
        let window = self.shared.window.load_full();
        let (oldest, newest) = (window.oldest_provable, window.newest().batch);
        if !(oldest..=newest).contains(&batch) {
            return Err(Error::NotRetained { batch, oldest, newest });
        }
        let live = &window.segment.piece;
        let stretch = (batch < live.batch()).then(|| {
            let stretch = window.trail.iter().rfind(|stretch| stretch.base.batch() <= batch);
            stretch.expect("the trail reaches back to the oldest provable batch")
        });
        let base = stretch.map_or(live, |stretch| &stretch.base).clone();
        let mut records = base.count();
        let mut sources = vec![in_blocks(0..records, BLOCK_RECORDS, move |places| {
            Ok(base.records(places.start, BLOCK_RECORDS)?)
        })];
        if let Some(stretch) = stretch {
            for places in stretch.runs(batch) {
                let stretch = stretch.clone();
                records += places.end - places.start;
                sources.push(in_blocks(places, BLOCK_CHANGES, move |it| Ok(stretch.read(it)?)));
            }
            return Ok((sources, records));
        }
        // While the window is held, no batch after its segment is forgotten.
        let runs = self.shared.history.lock().runs.clone();
        for run in runs.into_iter().filter(|run| (live.batch() + 1..=batch).contains(&run.batch)) {
            let places = 0..run.changes.len() as u64;
            records += places.end;
            sources.push(in_blocks(places, BLOCK_CHANGES, move |places| {
                let read = |place| {
                    let link = Link { batch: run.batch, slot: run.changes[place as usize] };
                    let change = self.shared.overlay.read(link);
                    Ok(change.ok_or_else(|| dangling(self.shared.prefix))?.0)
                };
                places.map(read).collect()
            }));
        }
        Ok((sources, records))
    }
}

fn in_blocks<'a, R>(
    Range { start, end }: Range<u64>,
    size: usize,
    read: impl Fn(Range<u64>) -> Result<Vec<R>, Error> + 'a,
) -> Blocks<'a, R> {
    Box::new((start..end).step_by(size).map(move |first| read(first..end.min(first + size as u64))))
}
