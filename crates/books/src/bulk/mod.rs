//! Takes a dump of any size to path order, in memory that does not grow with it.
//!
//! The first pass parses and tags blocks of rows on every core, and deals them into 256 piles by
//! the first byte of their paths. Paths are hashes, so the piles come out even. The second pass
//! sorts each pile in memory, dealing it out again first if it is too large. Two rows for one entry
//! then lie side by side.

mod deal;
mod loading;
mod passes;
mod progress;
mod runs;
mod spill;

use rayon::prelude::*;
use rootbook_protocol::{AssetIndex, AssetList, OpenRecord, Secret, SliceRange, Slicing};

use crate::Error;
use loading::earliest_fault;
pub use loading::{Dump, Generator, Loading};
pub use passes::Passes;
pub use runs::{Run, Runs};
use spill::Pile;

/// A dump after the first pass. Its clones share their files.
#[derive(Clone)]
pub struct Sorted {
    piles: Vec<Pile>,
    assets: AssetList,
    /// From the ids that assets got as threads met them, to their places in `assets`.
    asset_indexes: Vec<AssetIndex>,
    loading: Loading,
}

impl Sorted {
    pub fn new(dump: Dump, secret: &Secret, loading: &Loading) -> Result<Self, Error> {
        Self::of_slices(dump, secret, loading, (Slicing::DEFAULT, Slicing::DEFAULT.all()))
    }

    /// One slice's entries, each with its line. The other rows are read, and not kept.
    pub fn slice_with_lines(
        dump: Dump,
        secret: &Secret,
        loading: &Loading,
        (slicing, slice): (Slicing, usize),
    ) -> Result<(AssetList, Vec<(OpenRecord, u64)>), Error> {
        let range = SliceRange::new(slice as u8, slice as u8).expect("it ends where it starts");
        let sorted = Self::of_slices(dump, secret, loading, (slicing, range))?;
        let assets = sorted.assets.clone();
        let piles = sorted.slices(finest_slicing(), |_, runs| {
            let mut entries = Vec::new();
            for run in runs.with_lines() {
                let (run, lines) = run?;
                entries.extend(run.into_iter().map(|(_, record)| record).zip(lines));
            }
            Ok(entries)
        })?;
        Ok((assets, piles.concat()))
    }

    /// Keeps only the rows of a key range. The assets are those of the whole dump all the same.
    pub fn of_slices(
        dump: Dump,
        secret: &Secret,
        loading: &Loading,
        (slicing, range): (Slicing, SliceRange),
    ) -> Result<Self, Error> {
        let [first, last] = [range.first(), range.last()].map(|it| slicing.first_path(it).0[0]);
        let kept = first..=last | (0xFF_u16 >> slicing.bits()) as u8;
        let (piles, met) = deal::deal(dump, secret, loading, kept)?;
        let mut names = met.names();
        names.sort_unstable();
        let mut assets = AssetList::default();
        for name in names {
            assets.insert(name).expect("they all fitted in the other list");
        }
        let index = |name| assets.index_of(name).expect("it was just added");
        let asset_indexes = met.names().iter().map(index).collect();
        Ok(Self { piles, assets, asset_indexes, loading: loading.clone() })
    }

    /// The assets that have a balance, in byte order.
    pub fn assets(&self) -> &AssetList {
        &self.assets
    }

    /// Hands each slice's records to `take`, several slices at a time, and collects its results.
    pub fn slices<T: Send>(
        mut self,
        slicing: Slicing,
        take: impl Fn(usize, Runs) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let rows = self.piles.iter().map(Pile::rows).sum();
        let bar = progress::bar(&self.loading, "hashing", Some(rows));
        let piles_in_slice = self.piles.len() / slicing.count();
        let slices = std::mem::take(&mut self.piles).into_par_iter().chunks(piles_in_slice);
        let results: Vec<_> = (slices.with_max_len(1).enumerate())
            .map(|(slice, piles)| {
                take(slice, Runs::new(piles, &self.asset_indexes, &self.loading, &bar))
            })
            .collect();
        earliest_fault(results)
    }
}

/// A slice for each pile.
pub fn finest_slicing() -> Slicing {
    Slicing::new(8).expect("8 bits are allowed")
}
