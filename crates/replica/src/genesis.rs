//! Writing the segments of batch 0.

use std::io;
use std::sync::Arc;

use rootbook_engine::{Error, Hashable, Loader, Store};
use rootbook_io::Disk;
use rootbook_protocol::{AssetList, BatchNumber, BlindRecord, Blinder, Form, OpenRecord, Path};
use rootbook_protocol::{SliceSummary, Slicing, Totals};

use crate::SEGMENTS_FOLDER;
use crate::totals::count_in;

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

/// Writes one slice of batch 0 as a follower of either form holds it. Blocking.
pub enum FollowerSlice {
    Open(Loader<OpenRecord>),
    Blind(Loader<BlindRecord>),
}

impl FollowerSlice {
    pub fn create(data: &dyn Disk, slicing: Slicing, slice: usize, form: Form) -> io::Result<Self> {
        match form {
            Form::Open => loader(data, slicing, slice).map(Self::Open),
            Form::Blind => loader(data, slicing, slice).map(Self::Blind),
        }
    }

    /// Takes the same records as [`GenesisSlice::push`].
    pub fn push(&mut self, records: &[(Path, OpenRecord)], assets: &AssetList) -> io::Result<()> {
        let records = records.iter().map(|(_, record)| *record);
        let blind = |record: OpenRecord| record.blind(assets).expect("the list has every asset");
        match self {
            Self::Open(loader) => loader.push(&Vec::from_iter(records)),
            Self::Blind(loader) => loader.push(&Vec::from_iter(records.map(blind))),
        }
        .map_err(as_io)
    }

    /// Returns the slice's entry count.
    pub fn finish(self, assets: &AssetList) -> io::Result<u64> {
        let subtree = match self {
            Self::Open(loader) => loader.finish_without_tree(assets),
            Self::Blind(loader) => loader.finish_without_tree(assets),
        };
        Ok(subtree.map_err(as_io)?.count)
    }
}

fn loader<R: Hashable>(data: &dyn Disk, slicing: Slicing, slice: usize) -> io::Result<Loader<R>> {
    let segments = data.folder(SEGMENTS_FOLDER)?;
    Store::new(segments, slicing, slicing.all(), Default::default())
        .load(slice, BatchNumber::GENESIS)
        .map_err(as_io)
}

fn as_io(error: Error) -> io::Error {
    match error {
        Error::Io(error) => error,
        other => io::Error::other(other),
    }
}
