//! Telling the anchor's own files from copies, by when the file system made them.
//!
//! `cp`, `tar` and `rsync` can keep every other time, but not that one. A snapshot of the disk keeps it,
//! and so does writing over a file in place.

use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rootbook_io::Disk;

use super::segment::{Bounds, FOLDER};

/// A line for each file that a ledger node has relied on: its segment's first slot, and its birth in
/// nanoseconds.
const NOTE: &str = "births";

type Birth = (u64, u128);

/// Of some segments' files, oldest first. There are several, since a lost one is made again from the others.
pub struct Births(Vec<Birth>);

impl Births {
    /// None if the file system keeps none.
    pub fn of(store: &Path, segments: &[Bounds]) -> io::Result<Self> {
        let mut births = Vec::new();
        for segment in segments {
            for name in [segment.log_name(), segment.index_name()] {
                let birth = store.join(FOLDER).join(name).metadata()?.created().ok();
                let birth = birth.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
                births.extend(birth.map(|it| (segment.first, it.as_nanos())));
            }
        }
        Ok(Self(births))
    }

    /// It goes by the newest segment that was noted. A tool may leave an older one, which has not changed.
    pub fn are_of_copies(&self, root: &dyn Disk) -> io::Result<bool> {
        let noted = noted(&*root.folder(FOLDER)?)?;
        let mut segments = self.0.iter().map(|birth| birth.0);
        let newest = segments.rfind(|&first| noted.iter().any(|birth| birth.0 == first));
        let is_own = |birth: &Birth| Some(birth.0) == newest && noted.contains(birth);
        Ok(newest.is_some() && !self.0.iter().any(is_own))
    }

    pub fn note(&self, root: &dyn Disk) -> io::Result<()> {
        let folder = root.folder(FOLDER)?;
        let noted = noted(&*folder)?;
        if self.0.iter().all(|birth| noted.contains(birth)) {
            return Ok(());
        }
        // The first break ends any line that was torn, and the stop shows that a line is whole.
        let line = |(first, nanos): &Birth| format!("\n{first} {nanos}.\n");
        folder.append(NOTE, String::from_iter(self.0.iter().map(line)).as_bytes())?;
        folder.open(NOTE)?.sync()?;
        folder.sync()
    }
}

fn noted(folder: &dyn Disk) -> io::Result<Vec<Birth>> {
    let note = folder.read(NOTE)?.unwrap_or_default();
    let read = |line: &str| {
        let (first, nanos) = line.strip_suffix('.')?.split_once(' ')?;
        Some((first.parse().ok()?, nanos.parse().ok()?))
    };
    Ok(String::from_utf8_lossy(&note).lines().filter_map(read).collect())
}
