//! The older deltas and the cosignatures on a surviving disk, which no backup has.
//!
//! One new node gets them, and the others copy them from it as from any feed server. The disk's
//! newest header must have been held against the restored history, which vouches for all before it.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;

use crate::files;

pub const ARCHIVE: &str = "archive";
const COSIGNATURES: &str = "board";

/// Adds to the data folder `to` what `from` has of earlier batches. A node's own old deltas are
/// linked, since its volume may have no room for them twice.
pub fn carry_over(from: &Path, to: &Path, is_own: bool) -> Result<()> {
    let (old, new) = (from.join(ARCHIVE), to.join(ARCHIVE));
    if !files::is_there(&old)? {
        return Ok(());
    }
    let (mut older, oldest_kept) = (batch_files(&old)?, batch_files(&new)?.pop_first());
    let has_cosignatures = !older.is_empty() && files::is_there(&from.join(COSIGNATURES))?;
    if has_cosignatures && !files::is_there(&to.join(COSIGNATURES))? {
        files::copy_folder(&from.join(COSIGNATURES), &to.join(COSIGNATURES))?;
    }
    older.retain(|name| Some(name) < oldest_kept.as_ref());
    older.retain(|name| !is_own || fs::hard_link(old.join(name), new.join(name)).is_err());
    let copies = to.join("older");
    files::copy_some(&old, &copies, |name| older.contains(name))?;
    older.iter().try_for_each(|name| fs::rename(copies.join(name), new.join(name)))?;
    fs::remove_dir(copies)?;
    Ok(File::open(new)?.sync_all()?)
}

/// Their names sort by batch.
fn batch_files(archive: &Path) -> Result<BTreeSet<OsString>> {
    let names = fs::read_dir(archive)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<Result<BTreeSet<_>>>()?;
    names.retain(|name| Path::new(name).extension() == Some(OsStr::new("batch")));
    Ok(names)
}
