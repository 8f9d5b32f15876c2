//! An open file or folder, and the path by which the next start will look for it.
//!
//! The kernel goes on writing and syncing a file that has been removed, or that a rename or a mount
//! has hidden, and reports no error. `journal/lost-files.md` has what the check for that costs.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

pub struct Named {
    /// While this is open, nothing else can be given its inode's number.
    pub handle: fs::File,
    pub path: PathBuf,
}

impl Named {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { handle: fs::File::open(&path)?, path })
    }

    /// Fails unless the path still leads to the handle. The error is never `NotFound`, which would
    /// pass for a file that was never written.
    pub fn check(&self) -> io::Result<()> {
        let own = self.handle.metadata()?;
        let problem = match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == (own.dev(), own.ino()) => return Ok(()),
            Ok(_) => "was replaced or mounted over while in use".into(),
            Err(error) => format!("can no longer be found: {error}"),
        };
        Err(io::Error::other(format!("{} {problem}", self.path.display())))
    }
}
