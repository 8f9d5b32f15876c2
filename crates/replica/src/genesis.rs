//! Writing the segments of batch 0.

use std::io;
use std::sync::Arc;

use rootbook_host::Disk;
use rootbook_protocol::{AssetList, Blinder, Form, OpenRecord, Path};
use rootbook_protocol::{SliceSummary, Slicing, Totals};
use rootbook_store::{Error, Hashable, Loader, Store};

use crate::SEGMENTS_FOLDER;
use crate::books::count_in;

/// Writes one slice of batch 0. Blocking; slices may be written in parallel.
pub struct GenesisSlice {
    loader: Loader<OpenRecord>,
    totals: Totals,
    assets: Arc<AssetList>,
}

impl GenesisSlice {
    /// `data` is the node's `data/` folder.
    pub fn create(
        data: &dyn Disk,
        slicing: Slicing,
        slice: usize,
        assets: Arc<AssetList>,
    ) -> io::Result<Self> {
        Ok(Self { loader: loader(data, slicing, slice)?, totals: Totals::default(), assets })
    }

    /// Takes the next records, in strictly rising path order, none of them zero.
    pub fn push(&mut self, records: &[(Path, OpenRecord)]) -> io::Result<()> {
        let records: Vec<_> = records.iter().map(|(_, record)| *record).collect();
        count_in(&mut self.totals, &records);
        self.loader.push(&records).map_err(as_io)
    }

    /// `blinder` is `secret.blinder(ledger, 0, slice)`.
    pub fn finish(self, blinder: &Blinder) -> io::Result<SliceSummary> {
        let subtree = self.loader.finish_without_tree(&self.assets).map_err(as_io)?;
        let totals = Totals::commitment(&self.totals.digest(), blinder);
        Ok(SliceSummary { subtree, totals, ..SliceSummary::default() })
    }
}

/// Writes one slice of batch 0 as a follower of that form holds it, and returns its entry count.
/// `runs` are as for [`GenesisSlice::push`]. Blocking.
pub fn write_follower_slice<E>(
    data: &dyn Disk,
    slicing: Slicing,
    slice: usize,
    form: Form,
    assets: &AssetList,
    runs: impl Iterator<Item = Result<Vec<(Path, OpenRecord)>, E>>,
    unwritten: fn(io::Error) -> E,
) -> Result<u64, E> {
    fn write<R: Hashable, E>(
        loader: io::Result<Loader<R>>,
        assets: &AssetList,
        runs: impl Iterator<Item = Result<Vec<(Path, OpenRecord)>, E>>,
        convert: impl Fn(&OpenRecord) -> R,
        unwritten: fn(io::Error) -> E,
    ) -> Result<u64, E> {
        let mut loader = loader.map_err(unwritten)?;
        for run in runs {
            let records: Vec<R> = run?.iter().map(|(_, record)| convert(record)).collect();
            loader.push(&records).map_err(as_io).map_err(unwritten)?;
        }
        Ok(loader.finish_without_tree(assets).map_err(as_io).map_err(unwritten)?.count)
    }
    let blind = |record: &OpenRecord| record.blind(assets).expect("the list has every asset");
    match form {
        Form::Open => write(loader(data, slicing, slice), assets, runs, |open| *open, unwritten),
        Form::Blind => write(loader(data, slicing, slice), assets, runs, blind, unwritten),
    }
}

fn loader<R: Hashable>(data: &dyn Disk, slicing: Slicing, slice: usize) -> io::Result<Loader<R>> {
    let segments = data.folder(SEGMENTS_FOLDER)?;
    Store::new(segments, slicing, slicing.all(), Default::default()).load(slice, 0).map_err(as_io)
}

fn as_io(error: Error) -> io::Error {
    match error {
        Error::Io(error) => error,
        other => io::Error::other(other),
    }
}
