//! What a node's `data/` holds, as far as its listing shows.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_io::{Disk, ReadOnlyDisk};

/// The cache of deltas.
pub const ARCHIVE: &str = "archive";

/// Gives none for a folder that is missing.
pub fn files_in(folder: &Path) -> Result<Vec<String>> {
    match ReadOnlyDisk::unlocked(folder).list() {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(Vec::new()),
        listed => listed.with_context(|| format!("cannot read {}", folder.display())),
    }
}

pub fn has_archive(data: &Path) -> Result<bool> {
    Ok(!files_in(&data.join(ARCHIVE))?.is_empty())
}
