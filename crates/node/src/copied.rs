//! `rsync` and `cp` sync nothing, and a saved batch rests on every file that a ledger node finds,
//! in its own folder and in a folder store.
//!
//! Syncing the whole file system waits for other programs' writes too, so that is kept for when too
//! many files have changed to sync each.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use rootbook_admin::store::{Places, StoreSection, holder_of};
use rootbook_objects::{Location, StoreError};
use tokio::sync::watch;

use crate::after_sync::StoreSync;
use crate::folder::Folder;

/// Twenty times as long as Linux leaves a write in memory by default.
const RECENT_S: i64 = 600;
/// A disk serves syncs that wait together with one flush.
const THREADS: usize = 16;
/// Eight times what a node itself writes in [`RECENT_S`] at two batches a second.
const MOST_SINGLE_SYNCS: usize = 10_000;
/// A store may have tens of millions of files, and a start must not read all of their times.
const MOST_LISTED_IN_A_STORE: usize = 100_000;
const RETRY: Duration = Duration::from_secs(2);

/// Syncs the files and folders that changed last. A copy keeps their `mtime`, but not their `ctime`.
pub fn sync(folder: &Folder, store: Option<&StoreSection>) -> Result<()> {
    let mut own = Listing::of_at_most(usize::MAX);
    own.add(&folder.data(), usize::MAX);
    // Any other folder beside its keys is not the node's.
    own.add(&folder.path, 1);
    sync_recent(own.found)?;
    let Some(store) = store else { return Ok(()) };
    // No root is made without the anchor. A store apart from it [holds up no start](start_syncing_store).
    let Places { store: place, anchor } = store.places();
    path_of(folder, store, &anchor.unwrap_or(place))?.map_or(Ok(()), |path| sync_store(&path))
}

/// Starts to sync a folder store that does not hold the anchor, and tries until that succeeds.
pub fn start_syncing_store(folder: &Folder, store: &StoreSection) -> Result<Option<StoreSync>> {
    let Places { store: place, anchor } = store.places();
    let Some(path) = path_of(folder, store, &place)?.filter(|_| anchor.is_some()) else {
        return Ok(None);
    };
    let (outcome, watched) = watch::channel(None);
    std::thread::Builder::new().name("store-sync".into()).spawn(move || {
        while let Err(error) = sync_store(&path) {
            outcome.send_replace(Some(Err(StoreError::unreachable(format!("{error:#}")))));
            std::thread::sleep(RETRY);
        }
        outcome.send_replace(Some(Ok(())));
    })?;
    Ok(Some(watched))
}

fn path_of(folder: &Folder, store: &StoreSection, place: &Location) -> Result<Option<PathBuf>> {
    Ok(match place.under(&store.base(&holder_of(&folder.path)?)) {
        Location::Folder(path) => Some(path),
        Location::Bucket(_) | Location::Etcd(_) => None,
    })
}

fn sync_store(path: &Path) -> Result<()> {
    let mut listing = Listing::of_at_most(MOST_LISTED_IN_A_STORE);
    listing.add(path, usize::MAX);
    if listing.found.len() == listing.most {
        tracing::info!("the store has many files, so its disk is synced");
        return sync_file_system(path);
    }
    // The folder above has the store's own name.
    let changed_s = listing.found.first().map(|(changed_s, _)| *changed_s);
    listing.found.extend(changed_s.zip(path.parent().map(Path::to_owned)));
    sync_recent(listing.found)
}

fn sync_recent(found: Vec<(i64, PathBuf)>) -> Result<()> {
    let now_s = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs().cast_signed());
    let recent = recent(found, now_s);
    if recent.len() > MOST_SINGLE_SYNCS {
        tracing::info!(files = recent.len(), "many files have changed, so their disks are synced");
        return sync_file_systems(&recent);
    }
    let sync_path = |path: &PathBuf| match File::open(path) {
        Ok(file) => judge(file.sync_all(), path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        // The node may be able to open it a moment later, and only its file system reaches it now.
        Err(_may_pass) => sync_file_system(path),
    };
    std::thread::scope(|scope| {
        let shares = recent.chunks(recent.len().div_ceil(THREADS).max(1));
        let start = |share: &[PathBuf]| share.iter().try_for_each(sync_path);
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || start(share))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

/// Links and mounts may spread the `paths` over several.
fn sync_file_systems(paths: &[PathBuf]) -> Result<()> {
    let mut devices = HashSet::new();
    let is_on_another =
        |path: &&PathBuf| fs::metadata(path).is_ok_and(|about| devices.insert(about.dev()));
    paths.iter().filter(is_on_another).try_for_each(|path| sync_file_system(path))
}

fn sync_file_system(path: &Path) -> Result<()> {
    match path.ancestors().find_map(|above| File::open(above).ok()) {
        Some(above) => judge(rustix::fs::syncfs(above).map_err(Into::into), path),
        None => Ok(()),
    }
}

/// A time in the future is from before the clock was set back, and must not hide what came since.
fn recent(found: Vec<(i64, PathBuf)>, now_s: i64) -> Vec<PathBuf> {
    let newest_s = found.iter().map(|(changed_s, _)| *changed_s).max().unwrap_or(0).min(now_s);
    let recent = found.into_iter().filter(|(changed_s, _)| *changed_s >= newest_s - RECENT_S);
    recent.map(|(_, path)| path).collect()
}

struct Listing {
    most: usize,
    seen: HashSet<(u64, u64)>,
    /// Each with its `ctime`.
    found: Vec<(i64, PathBuf)>,
}

impl Listing {
    fn of_at_most(most: usize) -> Self {
        Self { most, seen: HashSet::new(), found: Vec::new() }
    }

    /// What cannot be read is damage, which the node finds and repairs by itself.
    fn add(&mut self, path: &Path, depth: usize) {
        if self.found.len() == self.most {
            return;
        }
        let Ok(about) = fs::metadata(path) else { return };
        // Links may lead in a circle.
        if !(about.is_file() || about.is_dir()) || !self.seen.insert((about.dev(), about.ino())) {
            return;
        }
        self.found.push((about.ctime(), path.to_owned()));
        if about.is_dir() && depth > 0 {
            for entry in fs::read_dir(path).into_iter().flatten().map_while(Result::ok) {
                self.add(&entry.path(), depth - 1);
            }
        }
    }
}

fn judge(synced: io::Result<()>, path: &Path) -> Result<()> {
    match synced {
        // A file system that takes no writes may take no syncs either.
        Err(error)
            if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) =>
        {
            Ok(())
        }
        synced => synced.with_context(|| format!("cannot sync {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_in_the_future_hides_no_file_that_was_just_copied() {
        let now_s = 1_800_000_000;
        let found = [(-86_400, "old"), (-5, "copied"), (86_400, "future")];
        let found = found.map(|(ahead_s, name)| (now_s + ahead_s, name.into()));
        assert_eq!(recent(found.into(), now_s), ["copied", "future"].map(PathBuf::from));
    }
}
