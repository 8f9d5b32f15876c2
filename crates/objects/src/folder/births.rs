//! Telling the anchor's own files from copies, by when the file system made them.
//!
//! `cp`, `tar` and `rsync` can keep every other time, but not that one. A snapshot of the disk keeps it,
//! and so does writing over a file in place.

use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rootbook_io::Disk;

use super::segment::{Bounds, FOLDER};

/// A line for each file that a ledger node has relied on, with its birth in nanoseconds.
const NOTE: &str = "births";

/// Of some segments' files. There are several, since a lost one is made again from the others.
pub struct Births(Vec<u128>);

impl Births {
    /// None if the file system keeps none.
    pub fn of(store: &Path, segments: &[Bounds]) -> io::Result<Self> {
        let mut births = Vec::new();
        for name in segments.iter().flat_map(|it| [it.log_name(), it.index_name()]) {
            let birth = store.join(FOLDER).join(name).metadata()?.created().ok();
            births
                .extend(birth.and_then(|it| Some(it.duration_since(UNIX_EPOCH).ok()?.as_nanos())));
        }
        Ok(Self(births))
    }

    pub fn are_of_copies(&self, root: &dyn Disk) -> io::Result<bool> {
        let noted = noted(&*root.folder(FOLDER)?)?;
        Ok(!noted.is_empty() && !self.0.is_empty() && self.0.iter().all(|it| !noted.contains(it)))
    }

    pub fn note(&self, root: &dyn Disk) -> io::Result<()> {
        let folder = root.folder(FOLDER)?;
        let noted = noted(&*folder)?;
        if self.0.iter().all(|birth| noted.contains(birth)) {
            return Ok(());
        }
        // The first break ends any line that was torn.
        let lines = String::from_iter(self.0.iter().map(|birth| format!("\n{birth}\n")));
        folder.append(NOTE, lines.as_bytes())?;
        folder.open(NOTE)?.sync()?;
        folder.sync()
    }
}

fn noted(folder: &dyn Disk) -> io::Result<Vec<u128>> {
    let note = folder.read(NOTE)?.unwrap_or_default();
    Ok(String::from_utf8_lossy(&note).lines().filter_map(|line| line.parse().ok()).collect())
}
