//! Writing a segment, front to back, under a name that nothing opens.

use std::io;
use std::sync::Arc;

use rootbook_host::{Disk, File};
use rootbook_protocol::Record;

use super::Piece;
use super::format::{BLOCK_RECORDS, Label, file_name};
use crate::Error;

/// Whole, aligned huge pages let the page cache hold the file in them.
const WRITE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy)]
pub enum Purpose {
    Loading,
    Folding,
}

impl Purpose {
    fn draft_name(self, slice: usize) -> String {
        match self {
            Self::Loading => format!("{}.loading", file_name(slice)),
            Self::Folding => format!("{}.folding", file_name(slice)),
        }
    }
}

/// After an error it must be dropped, which removes the file.
pub struct Draft {
    name: DraftName,
    file: Arc<dyn File>,
    label: Label,
    written_bytes: u64,
    unwritten: Vec<u8>,
    count: usize,
    block_checksums: Vec<u32>,
    block_hasher: crc32fast::Hasher,
}

impl Draft {
    /// Removes the drafts of a slice that a crash left behind.
    pub fn sweep(disk: &dyn Disk, slice: usize) {
        for purpose in [Purpose::Loading, Purpose::Folding] {
            // Usually there is none, and one that stays only takes space.
            let _ = disk.remove(&purpose.draft_name(slice));
        }
    }

    pub fn create(disk: &Arc<dyn Disk>, label: Label, purpose: Purpose) -> io::Result<Self> {
        let name = purpose.draft_name(label.slice);
        let name = DraftName { disk: disk.clone(), name: Some(name) };
        Ok(Self {
            file: disk.create(name.as_str())?,
            name,
            label,
            written_bytes: 0,
            unwritten: label.head(),
            count: 0,
            block_checksums: Vec::new(),
            block_hasher: crc32fast::Hasher::new(),
        })
    }

    pub fn label(&self) -> Label {
        self.label
    }

    pub fn push<R: Record>(&mut self, mut records: &[R]) -> io::Result<()> {
        while !records.is_empty() {
            let room = BLOCK_RECORDS - self.count % BLOCK_RECORDS;
            let (now, later) = records.split_at(room.min(records.len()));
            let start = self.unwritten.len();
            now.iter().for_each(|record| record.write(&mut self.unwritten));
            self.block_hasher.update(&self.unwritten[start..]);
            self.count += now.len();
            if now.len() == room {
                self.end_block();
            }
            if self.unwritten.len() >= WRITE_BYTES {
                self.write(WRITE_BYTES)?;
            }
            records = later;
        }
        Ok(())
    }

    fn end_block(&mut self) {
        self.block_checksums.push(std::mem::take(&mut self.block_hasher).finalize());
    }

    fn write(&mut self, length: usize) -> io::Result<()> {
        self.file.write_at(self.written_bytes, &self.unwritten[..length])?;
        self.file.start_writeback(self.written_bytes, length as u64);
        self.written_bytes += length as u64;
        self.unwritten.drain(..length);
        Ok(())
    }

    pub fn finish<R: Record>(mut self) -> Result<(Piece<R>, Finished), Error> {
        if !self.count.is_multiple_of(BLOCK_RECORDS) {
            self.end_block();
        }
        self.unwritten.extend(self.label.tail(&self.block_checksums, self.count));
        self.write(self.unwritten.len())?;
        let Label { slicing, slice, .. } = self.label;
        let piece = Piece::open(self.file.clone(), slicing, slice)?;
        Ok((piece, Finished { name: self.name, file: self.file, slice }))
    }
}

/// A whole segment that is not yet the slice's. Dropping it removes the file.
pub struct Finished {
    name: DraftName,
    file: Arc<dyn File>,
    slice: usize,
}

impl Finished {
    /// Durably makes this the slice's segment.
    pub fn install(mut self) -> io::Result<()> {
        self.file.sync()?;
        // A crash from here on leaves the old segment or the new, and either is whole.
        self.name.disk.rename(self.name.as_str(), &file_name(self.slice))?;
        self.name.name = None;
        self.name.disk.sync()
    }
}

struct DraftName {
    disk: Arc<dyn Disk>,
    /// `None` once the file has been renamed.
    name: Option<String>,
}

impl DraftName {
    fn as_str(&self) -> &str {
        self.name.as_deref().expect("a draft is renamed only once, and last")
    }
}

impl Drop for DraftName {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            // If this fails too, the next draft takes the file's place.
            let _ = self.disk.remove(name);
        }
    }
}
