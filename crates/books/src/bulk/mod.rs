//! Takes a dump of any size to path order, in memory that does not grow with it.
//!
//! The first pass parses and tags blocks of rows on every core, and deals them into 256 piles by
//! the first byte of their paths. Paths are hashes, so the piles come out even. The second pass
//! sorts each pile in memory, dealing it out again first if it is too large. Two rows for one entry
//! then lie side by side.

mod deal;
mod progress;
mod runs;
mod spill;

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;
use rootbook_protocol::{Asset, AssetIndex, AssetList, Crown, OpenRecord, Root, Secret, Slicing};
use rootbook_store::SubtreeHasher;

use crate::{Error, Input};
pub use runs::{Run, Runs};
use spill::Pile;

/// Every balance in the books, each entry once.
pub enum Dump<'a> {
    File(Input),
    Generated(&'a dyn Generator),
}

/// Rows that are worked out instead of read.
pub trait Generator: Sync {
    /// How many parts there are. Tens of thousands of rows make a good part.
    fn parts(&self) -> u64;
    /// Emits a part's account, asset and count of units. Parts are asked for in parallel.
    fn rows(&self, part: u64, emit: &mut dyn FnMut(&str, Asset, u128));
    /// About how many rows there are in all.
    fn rows_hint(&self) -> u64;
}

/// How a bulk load runs. None of this affects its result.
#[derive(Clone)]
pub struct Loading {
    /// Where piles overflow to, at 56 bytes a row.
    pub scratch: PathBuf,
    /// The most rows that one thread sorts at once, at about 150 bytes each.
    pub run_rows: usize,
    /// Draws a bar on standard error, if that is a terminal.
    pub show_progress: bool,
    /// Once set, the load soon ends with [`Error::Interrupted`].
    pub interrupt: Arc<AtomicBool>,
}

impl Default for Loading {
    fn default() -> Self {
        Self {
            scratch: std::env::temp_dir(),
            run_rows: 1 << 17,
            show_progress: false,
            interrupt: Arc::default(),
        }
    }
}

impl Loading {
    fn go_on(&self) -> Result<(), Error> {
        if self.interrupt.load(Ordering::Relaxed) { Err(Error::Interrupted) } else { Ok(()) }
    }
}

/// A dump after the first pass.
pub struct Sorted {
    piles: Vec<Pile>,
    assets: AssetList,
    /// From the ids that assets got as threads met them, to their places in `assets`.
    asset_indexes: Vec<AssetIndex>,
    loading: Loading,
}

impl Sorted {
    pub fn new(dump: Dump, secret: &Secret, loading: &Loading) -> Result<Self, Error> {
        Self::of_piles(dump, secret, loading, 0..=u8::MAX)
    }

    /// One slice's entries, each with its line. The other rows are read, and not kept.
    pub fn slice_with_lines(
        dump: Dump,
        secret: &Secret,
        loading: &Loading,
        (slicing, slice): (Slicing, usize),
    ) -> Result<(AssetList, Vec<(OpenRecord, u64)>), Error> {
        let first = slicing.first_path(slice).0[0];
        let last = first | (0xFF_u16 >> slicing.bits()) as u8;
        let sorted = Self::of_piles(dump, secret, loading, first..=last)?;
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

    fn of_piles(
        dump: Dump,
        secret: &Secret,
        loading: &Loading,
        kept: RangeInclusive<u8>,
    ) -> Result<Self, Error> {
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
            .map(|(slice, piles)| take(slice, Runs::new(piles, &self, &bar)))
            .collect();
        earliest_fault(results)
    }
}

/// A slice for each pile.
fn finest_slicing() -> Slicing {
    Slicing::new(8).expect("8 bits are allowed")
}

/// Whichever thread came first, the same file gets the same message.
fn earliest_fault<T>(results: Vec<Result<T, Error>>) -> Result<Vec<T>, Error> {
    let (mut values, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(value) => values.push(value),
            Err(error) => errors.push(error),
        }
    }
    let line = |error: &Error| if let Error::Line { line, .. } = error { *line } else { 0 };
    errors.into_iter().min_by_key(line).map_or(Ok(values), Err)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitment {
    pub root: Root,
    pub entries: u64,
}

/// The root of a dump, with no store.
pub fn root(dump: Dump, secret: &Secret, loading: &Loading) -> Result<Commitment, Error> {
    let sorted = Sorted::new(dump, secret, loading)?;
    let assets = sorted.assets().clone();
    let finest = finest_slicing();
    let slices = sorted.slices(finest, |slice, runs| {
        let mut hasher = SubtreeHasher::new(finest, slice);
        for run in runs {
            let records: Vec<_> = run?.into_iter().map(|(_, record)| record).collect();
            hasher.push(&records, &assets).expect("runs rise, and their assets are listed");
        }
        Ok(hasher.finish())
    })?;
    let crown = Crown::new(finest, slices);
    Ok(Commitment { root: crown.root(), entries: crown.entries() })
}
