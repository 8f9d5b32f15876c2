//! Checking and merging a stopped node's cosignatures.

use std::io;

use rootbook_io::{Damage, Disk};

use super::CosignatureStore;
use super::file::{self, BEGUN, FOLDER, LOG, RECORD_BYTES, decode};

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
    let disk = data.folder(FOLDER)?;
    let Some(bytes) = disk.read(LOG)? else { return Ok(Vec::new()) };
    let records = decode(&bytes);
    if records.is_empty() && disk.read(BEGUN)?.is_some() {
        return Ok(vec![Damage::new(FOLDER, LOG, 0, "it was cut short")]);
    }
    let end = records.iter().rposition(Option::is_some).unwrap_or(0);
    let bad = (0..end).filter(|&index| records[index].is_none());
    let offsets = bad.map(|index| (index * RECORD_BYTES) as u64);
    Ok(offsets.map(|at| Damage::new(FOLDER, LOG, at, "a cosignature is torn or damaged")).collect())
}
