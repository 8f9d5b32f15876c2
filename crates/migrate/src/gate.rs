//! Telling data whose history is in the store from data that may have the only copy.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rootbook_admin::data_folder::{files_in, has_archive};
use rootbook_io::reached;
use rootbook_replica::SEGMENTS_FOLDER;

use crate::files::{self, Readers};
use crate::folder::Folder;
use crate::source::{ARCHIVE, BOARD, COSIGNATURES, PINS, SPARE_DELTAS};

/// Earlier releases noted their retention in these. Those after 0.3.0 do not start if neither can be parsed.
pub(super) const OLD_NOTES: [&str; 2] = [MARK, "retention.copy"];
const MARK: &str = "retention.toml";
const MARK_TEXT: &str = "The history of this folder is in the ledger's store.\n\
    This file is not TOML, to keep earlier releases out. Leave it as it is.\n";
const OLD_FILES: [&str; 5] =
    ["archive.clock", "orders.clock", "pins.clock", "pins.joined", OLD_NOTES[1]];

fn newest_delta(data: &Path) -> Result<String> {
    let files = files_in(&data.join(ARCHIVE))?.into_iter();
    Ok(files.filter(|file| file.ends_with(".batch")).max().unwrap_or_default())
}

/// What follows the mark's text, or `None` without a mark.
fn mark(data: &Path) -> Result<Option<Vec<u8>>> {
    let path = data.join(MARK);
    if !files::is_there(&path)? {
        return Ok(None);
    }
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.strip_prefix(MARK_TEXT.as_bytes()).map(Vec::from))
}

pub(super) fn is_marked(data: &Path) -> Result<bool> {
    let Some(limit) = mark(data)? else { return Ok(false) };
    Ok(limit.is_empty() || newest_delta(data)?.into_bytes() <= limit)
}

/// A ledger node or relay of 0.3.0 has none, and shows only by the lack of a mark.
pub(super) fn has_old_files(data: &Path) -> Result<bool> {
    Ok(files_in(data)?.iter().any(|file| OLD_FILES.contains(&&**file))
        || !files_in(&data.join(PINS))?.is_empty())
}

/// `is_upgraded` says whether the ledger began under an earlier release.
pub(super) fn is_unmoved(data: &Path, is_upgraded: bool) -> Result<bool> {
    Ok(has_old_files(data)? || (is_upgraded && !is_marked(data)? && has_archive(data)?))
}

/// For a folder that this release has made or runs on.
pub fn mark_moved(data: &Path) -> Result<()> {
    if !files::is_there(data)? {
        return Ok(());
    }
    files::replace(&data.join(MARK), MARK_TEXT, Readers::Anyone)
}

/// Removes the files that only earlier releases read, and marks the folder. The store must have all
/// of its history. The deltas stay, as a cache.
///
/// Release 0.3.0 passes over the mark. So until the first start, that covers only today's deltas.
pub(super) fn clear(data: &Path) -> Result<()> {
    if files::is_free(data)? {
        return Ok(());
    }
    remove_folder(&data.join(PINS))?;
    remove_folder(&data.join(SPARE_DELTAS))?;
    remove_files(&data.join(BOARD), |file| file.contains(&format!(".{COSIGNATURES}")))?;
    remove_files(&data.join(SEGMENTS_FOLDER), |file| file.ends_with(".genesis"))?;
    reached!("upgrade: a disk is half cleared");
    remove_files(data, |file| OLD_FILES.contains(&file))?;
    files::replace(&data.join(MARK), MARK_TEXT.to_owned() + &newest_delta(data)?, Readers::Anyone)
}

pub(super) fn remove_folder(folder: &Path) -> Result<()> {
    remove_files(folder, |_| true)?;
    let _it_may_be_a_volume_or_a_link = fs::remove_dir(folder);
    Ok(())
}

fn remove_files(folder: &Path, goes: impl Fn(&str) -> bool) -> Result<()> {
    let mut files = files_in(folder)?;
    files.retain(|file| goes(file));
    if files.is_empty() {
        return Ok(());
    }
    let removed = files.iter().try_for_each(|file| fs::remove_file(folder.join(file)));
    let synced = removed.and_then(|()| File::open(folder)?.sync_all());
    synced.with_context(|| format!("cannot remove the old files in {}", folder.display()))
}

/// For a server that has locked its data, and has changed nothing there yet.
pub fn admit(folder: &Folder, is_upgraded: bool) -> Result<()> {
    let data = folder.data();
    ensure!(
        !is_unmoved(&data, is_upgraded)?,
        "{} is from an earlier release, and may have history that the store lacks. Run `rootbook upgrade -c DIR`, or on a machine without the cluster folder `rootbook upgrade --node {}`",
        data.display(),
        folder.path.display()
    );
    if is_upgraded && mark(&data)? != Some(Vec::new()) {
        mark_moved(&data)?;
    }
    Ok(())
}
