//! Keeps `saved/` from filling the disk or a folder's index, after which no batch could be spooled.
//!
//! The newest batches stay in `saved/` itself. Older ones move to *shelves*, which are its subfolders
//! named `FIRST-LAST` by their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rootbook_io::inherit_owner;

use super::Name;
use super::folder::{FOLDER_MODE, if_present};

/// Kept however full the disk is, since a restore from a backup needs the rows of the batches since.
const LEAST_KEPT_BYTES: u64 = 1 << 30;
/// Many file systems have one inode for each 16 KiB, and a batch has two files.
const LEAST_FILE_BYTES: u64 = 16 << 10;
/// Bounds the memory. Far fewer batches than this are saved between two passes.
const MOST_AT_ONCE: usize = 100_000;
/// A shelf then counts as 300 MiB or more, so the disk's size also bounds how many there are.
const SHELF_BATCHES: usize = 10_000;

pub struct Trimmer {
    saved: PathBuf,
    shelf_batches: usize,
    /// By their first and last ids. Kept between passes, so that each is measured only once.
    shelves: BTreeMap<(u64, u64), Shelf>,
}

struct Shelf {
    path: PathBuf,
    changed: SystemTime,
    bytes: u64,
}

/// What is in one folder, and not in its subfolders.
#[derive(Default)]
struct Contents {
    oldest: BTreeSet<Name>,
    /// Of all its batches.
    bytes: u64,
    shelves: Vec<((u64, u64), PathBuf)>,
}

impl Trimmer {
    pub fn new(saved: PathBuf) -> Self {
        Self { saved, shelf_batches: SHELF_BATCHES, shelves: BTreeMap::new() }
    }

    /// Deletes the oldest batches, until the rest take no more of the disk than is left free. None
    /// after `stored_id` goes. Blocks.
    pub fn trim(&mut self, stored_id: Option<u64>) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.saved)?;
        let free_bytes = disk.f_bavail * disk.f_frsize;
        self.trim_to(stored_id, |kept_bytes| kept_bytes.midpoint(free_bytes).max(LEAST_KEPT_BYTES))
    }

    fn trim_to(
        &mut self,
        stored_id: Option<u64>,
        most_bytes: impl FnOnce(u64) -> u64,
    ) -> io::Result<()> {
        let Contents { mut oldest, bytes, shelves } = contents(&self.saved)?;
        self.measure(shelves)?;
        let kept_bytes = bytes + self.shelves.values().map(|shelf| shelf.bytes).sum::<u64>();
        let mut spare_bytes = kept_bytes.saturating_sub(most_bytes(kept_bytes));
        while spare_bytes > 0
            && let Some(((first, _), Shelf { path, .. })) = self.shelves.pop_first()
            && Some(first) <= stored_id
        {
            delete(&path, &mut contents(&path)?.oldest, stored_id, &mut spare_bytes)?;
            let _stays_unless_empty = fs::remove_dir(path);
        }
        delete(&self.saved, &mut oldest, stored_id, &mut spare_bytes)?;
        let oldest = Vec::from_iter(oldest);
        let to_move = &oldest[..oldest.len().saturating_sub(self.shelf_batches)];
        to_move.chunks_exact(self.shelf_batches).try_for_each(|batches| self.shelve(batches))
    }

    fn measure(&mut self, found: Vec<((u64, u64), PathBuf)>) -> io::Result<()> {
        let mut known = std::mem::take(&mut self.shelves);
        for (ids, path) in found {
            let changed = fs::metadata(&path)?.modified()?;
            let shelf = match known.remove(&ids) {
                Some(shelf) if shelf.changed == changed => shelf,
                _ => Shelf { bytes: contents(&path)?.bytes, path, changed },
            };
            self.shelves.insert(ids, shelf);
        }
        Ok(())
    }

    /// An index that is full refuses some names and takes others, so a shorter shelf may fit.
    fn shelve(&self, mut batches: &[Name]) -> io::Result<()> {
        while let [first, .., last] = batches {
            let shelf = self.saved.join(format!("{}-{}", first.id, last.id));
            match DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(&shelf) {
                Err(error) if error.kind() == ErrorKind::StorageFull => {
                    batches = &batches[..batches.len() - 1];
                    continue;
                }
                made => made?,
            }
            inherit_owner(&File::open(&shelf)?, &shelf)?;
            let shelve = |file| if_present(fs::rename(self.saved.join(&file), shelf.join(&file)));
            return batches.iter().flat_map(Name::files).try_for_each(shelve);
        }
        Err(ErrorKind::StorageFull.into())
    }
}

fn contents(folder: &Path) -> io::Result<Contents> {
    let mut contents = Contents::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let file = entry.file_name().to_string_lossy().into_owned();
        let Ok(about) = entry.metadata() else { continue };
        if about.is_dir() {
            contents.shelves.extend(ids_of_shelf(&file).map(|ids| (ids, entry.path())));
        } else if let Some(name) = Name::of_either_file(&file) {
            contents.bytes += about.len().max(LEAST_FILE_BYTES);
            contents.oldest.insert(name);
            if contents.oldest.len() > MOST_AT_ONCE {
                contents.oldest.pop_last();
            }
        }
    }
    Ok(contents)
}

/// Somebody's own folder, such as `2027-01`, is none.
fn ids_of_shelf(name: &str) -> Option<(u64, u64)> {
    let (first, last) = name.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?)).filter(|(first, last)| first < last)
}

fn delete(
    folder: &Path,
    oldest: &mut BTreeSet<Name>,
    stored_id: Option<u64>,
    spare_bytes: &mut u64,
) -> io::Result<()> {
    while *spare_bytes > 0
        && oldest.first().is_some_and(|name| Some(name.id) <= stored_id)
        && let Some(name) = oldest.pop_first()
    {
        for path in name.files().map(|file| folder.join(file)) {
            if_present(fs::symlink_metadata(&path).and_then(|about| {
                *spare_bytes = spare_bytes.saturating_sub(about.len().max(LEAST_FILE_BYTES));
                fs::remove_file(&path)
            }))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_batches_are_shelved_and_the_oldest_go_first_wherever_they_are() {
        let folder = tempfile::tempdir().unwrap();
        let saved = folder.path();
        let ids_in = |shelf: &str| {
            Vec::from_iter(contents(&saved.join(shelf)).unwrap().oldest.iter().map(|it| it.id))
        };
        for id in 1..=10 {
            let files = Name::parse(&format!("{id}.csv")).unwrap().files();
            files.iter().for_each(|file| fs::write(saved.join(file), "").unwrap());
        }
        fs::create_dir(saved.join("2027-01")).unwrap();
        fs::write(saved.join("2027-01/1.csv"), "").unwrap();
        let mut trimmer = Trimmer { shelf_batches: 3, ..Trimmer::new(saved.to_owned()) };
        let mut keep = |batches: u64, stored_id| {
            trimmer.trim_to(stored_id, |_| batches * 2 * LEAST_FILE_BYTES).unwrap()
        };

        keep(10, Some(10));
        keep(0, None);
        assert_eq!(["1-3", "4-6", ""].map(ids_in), [&[1, 2, 3][..], &[4, 5, 6], &[7, 8, 9, 10]]);
        keep(6, Some(10));
        keep(0, Some(4));
        assert!(!saved.join("1-3").exists());
        assert_eq!(["4-6", ""].map(ids_in), [&[5, 6][..], &[7, 8, 9, 10]]);
        keep(0, Some(8));
        assert!(!saved.join("4-6").exists());
        assert_eq!(["2027-01", ""].map(ids_in), [&[1][..], &[9, 10]]);
    }
}
