//! Reading a folder of batch files and headers without opening it as an archive.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rootbook_io::Disk;
use rootbook_protocol::{AssetList, BatchNumber, SignedHeader};

use super::batch_file::{self, Failed, Wanted};
use super::header_file::{self, Slot};
use super::{ReadError, asset_file};
use crate::Batch;

/// It never writes, checks no signature, and blocks.
pub struct DeltaCacheFiles {
    folder: Arc<dyn Disk>,
    assets: AssetList,
    /// Those that had a file when it was opened, in order.
    pub batches: Vec<BatchNumber>,
    /// The batches that may have a header.
    pub slots: Vec<Range<BatchNumber>>,
}

impl DeltaCacheFiles {
    pub fn open(folder: Arc<dyn Disk>) -> io::Result<Self> {
        let batches = batch_file::listed(&folder.list()?);
        let slots = header_file::extents(&*folder)?;
        Ok(Self { assets: asset_file::read(&*folder).list, folder, batches, slots })
    }

    /// One answer for each of `batches`.
    pub fn headers(&self, batches: Range<BatchNumber>) -> Vec<Result<SignedHeader, ReadError>> {
        let slots = header_file::read(&*self.folder, batches.clone());
        let answer = |(batch, slot)| match slot {
            Slot::Filled(signed) => Ok(signed),
            Slot::Empty => Err(ReadError::Gone(batch)),
            Slot::Damaged(damage) => Err(ReadError::Damaged(damage)),
            Slot::Unread(damage) => Err(ReadError::Unreadable(damage)),
        };
        BatchNumber::each(batches).zip(slots).map(answer).collect()
    }

    /// The batch without its slices.
    pub fn front(&self, batch: BatchNumber) -> Result<Batch, ReadError> {
        self.read(batch, Wanted::Front)
    }

    pub fn whole(&self, batch: BatchNumber) -> Result<Batch, ReadError> {
        self.read(batch, Wanted::Whole)
    }

    fn read(&self, batch: BatchNumber, wanted: Wanted) -> Result<Batch, ReadError> {
        self.batches.binary_search(&batch).map_err(|_| ReadError::Gone(batch))?;
        let is_pruned = || {
            let opened = self.folder.open(&batch_file::name(batch));
            opened.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        };
        batch_file::read(&*self.folder, batch, wanted, &self.assets).map_err(|it| match it {
            Failed { damage, is_unread: true } => ReadError::Unreadable(damage),
            _ if is_pruned() => ReadError::Gone(batch),
            Failed { damage, .. } => ReadError::Damaged(damage),
        })
    }
}
