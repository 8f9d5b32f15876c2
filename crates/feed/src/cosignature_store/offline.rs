//! Checking and merging a stopped node's cosignatures.

use std::io;

use rootbook_io::{Damage, Disk};

use super::CosignatureStore;
use super::file::{self, FOLDER, LOG, RECORD_BYTES, decode};

impl CosignatureStore {
    /// Adds the sound cosignatures of one stopped node's data folder to those of another. Blocks.
    pub fn merge_stopped(from: &dyn Disk, to: &dyn Disk) -> io::Result<()> {
        let (from, to) = (from.folder(FOLDER)?, to.folder(FOLDER)?);
        let own = file::read(&*to)?;
        let theirs = file::read(&*from)?;
        if theirs.is_empty() {
            return Ok(());
        }
        file::replace(&*to, &Vec::from_iter(own.into_iter().chain(theirs).flatten()))
    }
}

/// Bad records after the last good one are what a crash leaves, and not damage.
pub(crate) fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let records = decode(&data.folder(FOLDER)?.read(LOG)?.unwrap_or_default());
    let end = records.iter().rposition(Option::is_some).unwrap_or(0);
    let bad = (0..end).filter(|&index| records[index].is_none());
    let offsets = bad.map(|index| (index * RECORD_BYTES) as u64);
    Ok(offsets.map(|at| Damage::new(FOLDER, LOG, at, "a cosignature is torn or damaged")).collect())
}
