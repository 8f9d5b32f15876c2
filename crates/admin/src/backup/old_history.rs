//! The older deltas, the cosignatures and the pins on a surviving disk, which no backup has.
//!
//! One new node gets them, and the others copy them from it as from any feed server. The disk's
//! newest header must have been held against the restored history, which vouches for all before it.
//! So must the header of each pin.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Error, Result, anyhow};

use crate::files;

pub const ARCHIVE: &str = "archive";
const COSIGNATURES: &str = "board";
pub const PINS: &str = "pins";

/// Adds to the data folder `to` the older deltas and the cosignatures in `from`.
pub fn keep_deltas(from: &Path, to: &Path, is_own: bool) -> Result<()> {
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
    add_files(older, &old, &new, is_own)
}

/// Adds to the data folder `to` each file of the pins in `from` that it lacks.
pub fn keep_pins(from: &Path, to: &Path, is_own: bool) -> Result<()> {
    let (old, new) = (from.join(PINS), to.join(PINS));
    if !files::is_there(&old)? {
        return Ok(());
    }
    if !files::is_there(&new)? {
        files::make_private_folder(&new)?;
    }
    add_files(&names_in(&old)? - &names_in(&new)?, &old, &new, is_own).map_err(with_pin_advice)
}

/// If both have pins, moves those of `draft` in among those of `data`, whose folder stays in place.
pub fn join_pins(draft: &Path, data: &Path) -> Result<()> {
    let (new, own) = (draft.join(PINS), data.join(PINS));
    if !files::is_there(&new)? || !files::is_there(&own)? {
        return Ok(());
    }
    names_in(&new)?.iter().try_for_each(|name| fs::rename(new.join(name), own.join(name)))?;
    File::open(own)?.sync_all()?;
    // A rename onto a link to the same file leaves both names.
    Ok(fs::remove_dir_all(new)?)
}

/// Without it, the evident step is to leave out the whole disk, with its log.
pub fn with_pin_advice(error: impl Into<Error>) -> Error {
    anyhow!(
        "{:#}. If a file in pins/ cannot be read, remove it, and the restore goes on without that part of the pin",
        error.into()
    )
}

/// A node's own old files are linked, since its volume may have no room for them twice.
fn add_files(mut names: BTreeSet<OsString>, old: &Path, new: &Path, is_own: bool) -> Result<()> {
    names.retain(|name| !is_own || fs::hard_link(old.join(name), new.join(name)).is_err());
    let copies = new.with_file_name("older");
    files::copy_some(old, &copies, |name| names.contains(name))?;
    names.iter().try_for_each(|name| fs::rename(copies.join(name), new.join(name)))?;
    fs::remove_dir(copies)?;
    Ok(File::open(new)?.sync_all()?)
}

pub fn names_in(folder: &Path) -> Result<BTreeSet<OsString>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect()
}

/// Their names sort by batch.
fn batch_files(archive: &Path) -> Result<BTreeSet<OsString>> {
    let mut names = names_in(archive)?;
    names.retain(|name| Path::new(name).extension() == Some(OsStr::new("batch")));
    Ok(names)
}
