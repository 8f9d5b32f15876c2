//! Replacing what a node's `data/` holds, so that a run after a kill finds the old or the new.
//!
//! The folder itself stays, since it may be a volume or a link to one, so no one rename can do it.
//! The archive is the first to go and the last to come: where there is one, the rest belongs to it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::files::{self, DraftFolder};
use crate::folder::{self, Folder};

pub const ARCHIVE: &str = "archive";
/// In `data/`, holds the old contents until the new are all in.
const REPLACED: &str = ".replaced";
/// With a number, names a folder that holds what a restore replaced.
const OLD_DATA: &str = "data.old-";

/// Sets aside all that `data/` holds, and moves in what `draft` holds.
pub fn swap_in(folder: &Folder, draft: DraftFolder) -> Result<()> {
    let data = folder.file(folder::DATA);
    if !files::is_there(&data)? {
        return draft.finish();
    }
    let mut old = names_in(&data)?;
    old.retain(|name| {
        Some(&**name) != draft.path().file_name()
            && name != files::LOST_AND_FOUND
            && !name.as_encoded_bytes().starts_with(OLD_DATA.as_bytes())
    });
    let replaced = data.join(REPLACED);
    files::make_private_folder(&replaced)?;
    let (archive, rest) = archive_and_rest(old);
    move_all(&archive, &data, &replaced)?;
    move_all(&rest, &data, &replaced)?;
    move_in(draft.path(), &data)?;
    set_aside(folder, &replaced)
}

/// If a killed run had taken the old archive out and not put the new one in, puts all back.
pub fn mend_killed_swap(folder: &Folder) -> Result<()> {
    let data = folder.file(folder::DATA);
    let replaced = data.join(REPLACED);
    if !files::is_there(&data)? || !files::is_there(&replaced)? {
        return Ok(());
    }
    let (old, present) = (names_in(&replaced)?, names_in(&data)?);
    let archive = OsString::from(ARCHIVE);
    if old.contains(&archive) && !present.contains(&archive) {
        // These came from the killed run's draft.
        for new in old.intersection(&present).map(|name| data.join(name)) {
            let is_folder = fs::symlink_metadata(&new)?.is_dir();
            if is_folder { fs::remove_dir_all(new) } else { fs::remove_file(new) }?;
        }
        move_in(&replaced, &data)?;
    }
    set_aside(folder, &replaced)
}

fn names_in(folder: &Path) -> Result<BTreeSet<OsString>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect()
}

fn move_in(from: &Path, data: &Path) -> Result<()> {
    let (archive, rest) = archive_and_rest(names_in(from)?);
    move_all(&rest, from, data)?;
    move_all(&archive, from, data)
}

fn archive_and_rest(names: impl IntoIterator<Item = OsString>) -> (Vec<OsString>, Vec<OsString>) {
    names.into_iter().partition(|name| name == ARCHIVE)
}

fn move_all(names: &[OsString], from: &Path, to: &Path) -> Result<()> {
    names.iter().try_for_each(|name| fs::rename(from.join(name), to.join(name)))?;
    sync(&[to, from])
}

fn set_aside(folder: &Folder, replaced: &Path) -> Result<()> {
    let data = folder.file(folder::DATA);
    if names_in(replaced)?.is_empty() {
        fs::remove_dir(replaced)?;
        return sync(&[&data]);
    }
    let mut old = unused_old_name(&folder.path)?;
    match fs::rename(replaced, &old) {
        // The old data may not fit anywhere but on its own volume.
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            old = unused_old_name(&data)?;
            fs::rename(replaced, &old)?;
        }
        moved => moved?,
    }
    sync(&[&old, &folder.path, &data])
}

fn unused_old_name(place: &Path) -> Result<PathBuf> {
    let mut number = 1;
    while files::is_there(&place.join(format!("{OLD_DATA}{number}")))? {
        number += 1;
    }
    Ok(place.join(format!("{OLD_DATA}{number}")))
}

fn sync(folders: &[&Path]) -> Result<()> {
    Ok(folders.iter().try_for_each(|folder| File::open(folder)?.sync_all())?)
}
