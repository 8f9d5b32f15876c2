//! How to undo every change that has not been synced, which is what a power cut may do.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use walkdir::{DirEntryExt, WalkDir};

const SECTOR_BYTES: u64 = 512;

#[derive(Default, Serialize, Deserialize)]
pub struct Unsynced {
    changes: u64,
    /// By inode, which survives a rename.
    writes: BTreeMap<u64, Vec<Write>>,
    /// By folder.
    names: BTreeMap<PathBuf, Vec<NameChange>>,
}

#[derive(Serialize, Deserialize)]
pub struct Write {
    pub order: u64,
    pub offset: u64,
    pub end: u64,
    /// The bytes of `offset..end` that the file had.
    pub before: Vec<u8>,
    pub size_before: u64,
}

#[derive(Serialize, Deserialize)]
pub struct NameChange {
    pub order: u64,
    pub from: Option<PathBuf>,
    pub to: PathBuf,
    /// Another link to the file that had the name `to`.
    pub displaced: Option<PathBuf>,
}

impl Unsynced {
    pub fn next_order(&mut self) -> u64 {
        self.changes += 1;
        self.changes
    }

    pub fn note_write(&mut self, inode: u64, write: Write) {
        self.writes.entry(inode).or_default().push(write);
    }

    pub fn note_name(&mut self, folder: &Path, change: NameChange) {
        self.names.entry(folder.to_owned()).or_default().push(change);
    }

    pub fn sync_file(&mut self, inode: u64, before_order: u64) {
        self.writes.entry(inode).or_default().retain(|write| write.order >= before_order);
    }

    pub fn sync_folder(&mut self, folder: &Path, before_order: u64) -> io::Result<()> {
        let changes = self.names.entry(folder.to_owned()).or_default();
        let synced = changes.drain(..changes.partition_point(|it| it.order < before_order));
        synced.filter_map(|change| change.displaced).try_for_each(fs::remove_file)
    }

    /// Most often loses everything. Otherwise the earlier changes survive, and one of them is torn.
    pub fn lose(self, data: &Path, random: &mut Rng) -> io::Result<()> {
        let is_total = random.u8(..3) > 0;
        let survivors =
            |count: usize, random: &mut Rng| if is_total { 0 } else { random.usize(..=count) };
        for changes in self.names.values() {
            let lost = &changes[survivors(changes.len(), random)..];
            lost.iter().rev().try_for_each(NameChange::undo)?;
        }
        for entry in WalkDir::new(data).sort_by_file_name() {
            let entry = entry?;
            let writes = self.writes.get(&entry.ino()).filter(|_| entry.file_type().is_file());
            let Some(writes) = writes else { continue };
            let file = OpenOptions::new().write(true).open(entry.path())?;
            let (kept, lost) = writes.split_at(survivors(writes.len(), random));
            for write in lost.iter().rev() {
                file.write_all_at(&write.before, write.offset)?;
                file.set_len(write.size_before)?;
            }
            random.choice(kept).map_or(Ok(()), |write| write.tear(&file, random))?;
        }
        Ok(())
    }
}

impl NameChange {
    fn undo(&self) -> io::Result<()> {
        match &self.from {
            Some(from) => fs::rename(&self.to, from)?,
            None if rootbook_io::is_there(&self.to)? => fs::remove_file(&self.to)?,
            None => {}
        }
        self.displaced.as_ref().map_or(Ok(()), |displaced| fs::rename(displaced, &self.to))
    }
}

impl Write {
    /// The sectors from some point on never reached the disk, although the file's size did.
    fn tear(&self, file: &fs::File, random: &mut Rng) -> io::Result<()> {
        let end = self.end.min(file.metadata()?.len()).max(self.offset);
        let from = (random.u64(self.offset..=end) / SECTOR_BYTES * SECTOR_BYTES).max(self.offset);
        let mut old = self.before.clone();
        old.resize((end - self.offset) as usize, 0);
        file.write_all_at(&old[(from - self.offset) as usize..], from)
    }
}
