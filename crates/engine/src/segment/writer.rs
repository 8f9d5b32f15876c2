//! Writing a segment, front to back, under a temporary name that no start reads.
//!
//! A compaction writes over the file that the last one retired, if it can. Freeing that file
//! instead would hand its pages and blocks back to the system only to ask for them again, and a
//! virtual machine can stall while its host takes them. A file is written over only if it has no
//! other link and no process has it open or mapped, so a reader or a backup keeps what it had.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rootbook_io::{Disk, File};
use rootbook_protocol::Record;

use super::Piece;
use super::format::{BLOCK_RECORDS, Label, file_name};
use crate::Error;

/// Whole, aligned huge pages let the page cache hold the file in them.
const WRITE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy)]
pub enum Purpose {
    Loading,
    Compacting,
    Merging,
    /// Changes that memory has no room for, for the moment that they have a name.
    Spilling,
}

impl Purpose {
    pub fn temp_name(self, slice: usize) -> String {
        match self {
            Self::Loading => format!("{}.loading", file_name(slice)),
            Self::Compacting => format!("{}.folding", file_name(slice)),
            Self::Merging => format!("{}.merging", file_name(slice)),
            Self::Spilling => format!("{}.trailing", file_name(slice)),
        }
    }
}

/// After an error it must be dropped, which removes the file.
pub struct SegmentWriter {
    name: TempName,
    file: Arc<dyn File>,
    label: Label,
    written_bytes: u64,
    unwritten: Vec<u8>,
    count: usize,
    block_checksums: Vec<u32>,
    block_hasher: crc32fast::Hasher,
}

impl SegmentWriter {
    /// Removes the temporary files of a slice that a crash left behind.
    pub fn sweep(disk: &dyn Disk, slice: usize) {
        let names = [Purpose::Loading, Purpose::Compacting, Purpose::Merging, Purpose::Spilling]
            .map(|it| it.temp_name(slice));
        // Release 0.3.0 could also leave a whole segment, waiting for the window to reach it.
        for name in names.into_iter().chain([format!("{}.waiting", file_name(slice))]) {
            // Usually there is none, and one that stays only takes space.
            let _ = disk.remove(&name);
        }
    }

    pub fn create(disk: &Arc<dyn Disk>, label: Label, purpose: Purpose) -> io::Result<Self> {
        let name = TempName::new(disk, purpose, label.slice);
        let file = disk.create(name.as_str())?;
        Ok(Self::in_file(name, file, label))
    }

    /// A compaction's temporary file, in the `spare` file unless somebody may still be reading
    /// that.
    pub fn over(disk: &Arc<dyn Disk>, label: Label, spare: Option<Spare>) -> io::Result<Self> {
        match spare.map(Spare::reclaim).transpose()?.flatten() {
            None => Self::create(disk, label, Purpose::Compacting),
            Some(old_name) => {
                let name = TempName::new(disk, Purpose::Compacting, label.slice);
                old_name.rename(name.as_str())?;
                let file = disk.open(name.as_str())?;
                Ok(Self::in_file(name, file, label))
            }
        }
    }

    fn in_file(name: TempName, file: Arc<dyn File>, label: Label) -> Self {
        Self {
            file,
            name,
            label,
            written_bytes: 0,
            unwritten: label.head(),
            count: 0,
            block_checksums: Vec::new(),
            block_hasher: crc32fast::Hasher::new(),
        }
    }

    pub fn label(&self) -> Label {
        self.label
    }

    /// Takes whole records, encoded.
    pub fn push(&mut self, mut records: &[u8]) -> io::Result<()> {
        let record_bytes = self.label.form.record_bytes();
        while !records.is_empty() {
            let room = (BLOCK_RECORDS - self.count % BLOCK_RECORDS) * record_bytes;
            let (now, later) = records.split_at(room.min(records.len()));
            self.unwritten.extend_from_slice(now);
            self.block_hasher.update(now);
            self.count += now.len() / record_bytes;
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

    pub fn finish<R: Record>(mut self) -> Result<(Piece<R>, FinishedSegment), Error> {
        if !self.count.is_multiple_of(BLOCK_RECORDS) {
            self.end_block();
        }
        self.unwritten.extend(self.label.tail(&self.block_checksums, self.count));
        self.write(self.unwritten.len())?;
        if self.file.size()? > self.written_bytes {
            self.file.resize(self.written_bytes)?;
        }
        let Label { slicing, slice, .. } = self.label;
        let piece = Piece::open(self.file.clone(), slicing, slice)?;
        Ok((piece, FinishedSegment { name: self.name, file: self.file, slice }))
    }
}

/// A whole segment that is not yet the slice's. Dropping it removes the file.
pub struct FinishedSegment {
    name: TempName,
    file: Arc<dyn File>,
    slice: usize,
}

impl FinishedSegment {
    /// Durably makes this the slice's segment.
    pub fn install(self) -> io::Result<()> {
        self.file.sync()?;
        // A crash from here on leaves the old segment or the new, and either is whole.
        self.replace()
    }

    /// The same, but keeps the old segment's file if the disk can swap two names.
    pub fn swap_in(self) -> io::Result<Option<Spare>> {
        self.file.sync()?;
        match self.name.disk.swap(self.name.as_str(), &file_name(self.slice)) {
            Err(error) if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::NotFound) => {
                return self.replace().map(|()| None);
            }
            swapped => swapped?,
        }
        // Until this returns, a crash could make the old file the segment again.
        self.name.disk.sync()?;
        Ok(Some(Spare { name: self.name }))
    }

    fn replace(self) -> io::Result<()> {
        let disk = self.name.disk.clone();
        self.name.rename(&file_name(self.slice))?;
        disk.sync()
    }
}

/// A file that is durably no longer a segment. Dropping it removes the file.
///
/// It has a temporary file's name, so after a crash it is swept away unread, whatever mix of old
/// and new blocks it holds.
pub struct Spare {
    name: TempName,
}

impl Spare {
    pub fn bytes(&self) -> u64 {
        self.name.disk.open(self.name.as_str()).and_then(|file| file.size()).unwrap_or(0)
    }

    pub fn remove(mut self) -> io::Result<()> {
        match self.name.disk.remove(self.name.as_str()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => self.name.name = None,
        }
        Ok(())
    }

    /// The file's name, if nobody else has it. Otherwise it is theirs alone from now on.
    fn reclaim(self) -> io::Result<Option<TempName>> {
        // Repairing its slice sweeps it away. That, or any other doubt, only costs a new file.
        match self.name.disk.open_unshared(self.name.as_str()) {
            Ok(Some(_)) => Ok(Some(self.name)),
            Ok(None) | Err(_) => self.remove().map(|()| None),
        }
    }
}

struct TempName {
    disk: Arc<dyn Disk>,
    /// `None` once the file has been renamed or removed.
    name: Option<String>,
}

impl TempName {
    fn new(disk: &Arc<dyn Disk>, purpose: Purpose, slice: usize) -> Self {
        Self { disk: disk.clone(), name: Some(purpose.temp_name(slice)) }
    }

    fn as_str(&self) -> &str {
        self.name.as_deref().expect("whatever takes the name away consumes it")
    }

    fn rename(mut self, to: &str) -> io::Result<()> {
        if self.as_str() != to {
            self.disk.rename(self.as_str(), to)?;
        }
        self.name = None;
        Ok(())
    }
}

impl Drop for TempName {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            // If this fails too, the next temporary file takes the file's place.
            let _ = self.disk.remove(name);
        }
    }
}
