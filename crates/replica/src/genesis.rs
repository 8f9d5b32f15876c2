//! Writing the segments of batch 0.

use std::io;
use std::sync::Arc;

use rootbook_host::Disk;
use rootbook_protocol::{AssetList, Blinder, OpenRecord, Path, SliceSummary, Slicing, Totals};
use rootbook_store::{Error, Loader, Store};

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
        let store =
            Store::new(data.folder(SEGMENTS_FOLDER)?, slicing, slicing.all(), Default::default());
        Ok(Self { loader: store.load(slice, 0).map_err(as_io)?, totals: Totals::default(), assets })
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

fn as_io(error: Error) -> io::Error {
    match error {
        Error::Io(error) => error,
        other => io::Error::other(other),
    }
}
