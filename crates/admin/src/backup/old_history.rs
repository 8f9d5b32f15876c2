//! The older deltas, the cosignatures and the pins on a surviving disk, which no backup has.
//!
//! One new node gets them, and the others copy them from it as from any feed server. The disk's
//! newest header must have been held against the restored history, which vouches for all before it.
//! So must the header of each pin.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use rootbook_feed::{Archive, CosignatureStore};
use rootbook_io::Disk;

use crate::files;

pub const ARCHIVE: &str = "archive";
const COSIGNATURES: &str = "board";
pub const PINS: &str = "pins";
/// A node removes any such file from its pins when it starts.
const UNFINISHED: &str = "restore.writing";

/// Adds to the data folder `to` the deltas that it lacks and the cosignatures, from the same node's
/// old one.
pub fn keep_own_deltas(from: &Path, to: &Path) -> Result<()> {
    let (old, new) = (from.join(ARCHIVE), to.join(ARCHIVE));
    let mut deltas = batch_files(&old)?;
    if deltas.is_empty() {
        return Ok(());
    }
    if files::is_there(&from.join(COSIGNATURES))? {
        files::copy_folder(&from.join(COSIGNATURES), &to.join(COSIGNATURES))?;
    }
    let kept = batch_files(&new)?;
    deltas.retain(|name| Some(name) < kept.last() && !kept.contains(name));
    // They are linked, since the volume may have no room for them twice.
    deltas.retain(|name| fs::hard_link(old.join(name), new.join(name)).is_err());
    copy_over(&deltas, &old, &new)
}

/// A data folder, which is locked.
pub struct Data<'a> {
    pub path: &'a Path,
    pub disk: &'a dyn Disk,
}

/// Adds to `draft` the cosignatures in `backup`, and each delta that it lacks or has damaged.
pub fn add_deltas(backup: &Data, draft: &Data) -> Result<()> {
    let (old, new) = (backup.path.join(ARCHIVE), draft.path.join(ARCHIVE));
    if files::is_there(&backup.path.join(COSIGNATURES))? {
        CosignatureStore::merge_stopped(backup.disk, draft.disk)?;
    }
    let (mut deltas, kept) = (batch_files(&old)?, batch_files(&new)?);
    // Those of the backup have been verified.
    let is_sound = Archive::delta_checker(draft.disk)?;
    deltas.retain(|name| Some(name) < kept.last() && !is_sound(&name.to_string_lossy()));
    copy_over(&deltas, &old, &new)
}

/// Gives `draft` what `backup` adds to the node's `own` pins: the orders of both, and each file that
/// those lack or have damaged.
pub fn add_pins(backup: &Data, own: Option<&Data>, draft: &Data) -> Result<()> {
    let (old, new) = (backup.path.join(PINS), draft.path.join(PINS));
    let mut names = names_in(&old)?;
    // Such as a volume's `lost+found`.
    names.retain(|name| !fs::symlink_metadata(old.join(name)).is_ok_and(|it| it.is_dir()));
    if let Some(own) = own {
        names = &names - &names_in(&own.path.join(PINS))?;
    }
    copy_over(&(&names - &names_in(&new)?), &old, &new)
}

/// If both have pins, moves those of `draft` in among those of `data`, whose folder stays in place.
pub fn join_pins(draft: &Path, data: &Path) -> Result<()> {
    let (new, own) = (draft.join(PINS), data.join(PINS));
    if !files::is_there(&new)? || !files::is_there(&own)? {
        return Ok(());
    }
    for name in names_in(&new)? {
        let (from, to) = (new.join(&name), own.join(&name));
        match fs::rename(&from, &to) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                files::copy_file(&from, &own.join(UNFINISHED))?;
                fs::rename(own.join(UNFINISHED), to)?;
            }
            moved => moved?,
        }
    }
    File::open(own)?.sync_all()?;
    Ok(fs::remove_dir_all(new)?)
}

/// What it replaces may be a link to an old disk's file, so nothing is written in place.
fn copy_over(names: &BTreeSet<OsString>, old: &Path, new: &Path) -> Result<()> {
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
    let mut names = if files::is_there(archive)? { names_in(archive)? } else { BTreeSet::new() };
    names.retain(|name| Path::new(name).extension() == Some(OsStr::new("batch")));
    Ok(names)
}
