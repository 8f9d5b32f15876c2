//! `rsync` and `cp` sync nothing, and a saved batch rests on every file that a ledger node finds.
//!
//! Syncing the whole file system would wait for other programs' writes too, and an archive has too
//! many files to sync them all.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::folder::Folder;

/// Twenty times as long as Linux leaves a write in memory by default.
const RECENT_S: i64 = 600;
/// A disk serves syncs that wait together with one flush.
const THREADS: usize = 16;

/// Syncs the files and folders that changed last. A copy keeps their `mtime`, but not their `ctime`.
pub fn sync(folder: &Folder) -> Result<()> {
    let (mut seen, mut found) = (HashSet::new(), Vec::new());
    list(&folder.data(), usize::MAX, &mut seen, &mut found);
    // Any other folder beside its keys is not the node's.
    list(&folder.path, 1, &mut seen, &mut found);
    let newest_s = found.iter().map(|(changed_s, _)| *changed_s).max().unwrap_or(0);
    found.retain(|(changed_s, _)| newest_s - changed_s <= RECENT_S);
    std::thread::scope(|scope| {
        let shares = found.chunks(found.len().div_ceil(THREADS).max(1));
        let start = |share: &[(i64, PathBuf)]| share.iter().try_for_each(|(_, it)| sync_one(it));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || start(share))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

/// What cannot be read is damage, which the node finds and repairs by itself.
fn list(
    path: &Path,
    depth: usize,
    seen: &mut HashSet<(u64, u64)>,
    found: &mut Vec<(i64, PathBuf)>,
) {
    let Ok(about) = fs::metadata(path) else { return };
    // Links may lead in a circle.
    if !(about.is_file() || about.is_dir()) || !seen.insert((about.dev(), about.ino())) {
        return;
    }
    found.push((about.ctime(), path.to_owned()));
    if about.is_dir() && depth > 0 {
        for entry in fs::read_dir(path).into_iter().flatten().map_while(Result::ok) {
            list(&entry.path(), depth - 1, seen, found);
        }
    }
}

fn sync_one(path: &Path) -> Result<()> {
    let Ok(file) = File::open(path) else { return Ok(()) };
    match file.sync_all() {
        // A file system that takes no writes may take no syncs either.
        Err(error)
            if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) =>
        {
            Ok(())
        }
        synced => synced.with_context(|| format!("cannot sync {}", path.display())),
    }
}
