//! Checking and merging a stopped node's cosignatures.

use std::io;

use rootbook_io::{Damage, Disk};

use super::file::{self, FOLDER, RECORD_BYTES, WINDOW, decode};
use super::{CosignatureStore, group_files};

impl CosignatureStore {
    /// Adds the sound cosignatures of one stopped node's data folder to those of another. Blocks.
    pub fn merge_stopped(from: &dyn Disk, to: &dyn Disk) -> io::Result<()> {
        let (from, to) = (from.folder(FOLDER)?, to.folder(FOLDER)?);
        for name in group_files::names(&*from)?.into_iter().chain([WINDOW.into()]) {
            let (own, theirs) = (file::read(&*to, &name)?, file::read(&*from, &name)?);
            if !theirs.is_empty() {
                let all = group_files::distinct(own.iter().chain(&theirs).flatten());
                file::replace(&*to, &name, &all)?;
            }
        }
        Ok(())
    }
}

/// Bad records after the last good one are what a crash leaves, and not damage.
pub(crate) fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let (disk, mut found) = (data.folder(FOLDER)?, Vec::new());
    for name in group_files::names(&*disk)?.into_iter().chain([WINDOW.into()]) {
        let records = decode(&disk.read(&name)?.unwrap_or_default());
        let end = records.iter().rposition(Option::is_some).unwrap_or(0);
        let bad = (0..end).filter(|&index| records[index].is_none());
        let offsets = bad.map(|index| (index * RECORD_BYTES) as u64);
        found.extend(
            offsets.map(|at| Damage::new(FOLDER, &name, at, "a cosignature is torn or damaged")),
        );
    }
    Ok(found)
}
