//! A file as a row of blocks, which ends wherever one is torn or damaged.
//!
//! ```text
//! block = length, u64 ‖ contents ‖ XXH3-64 of the contents, seeded with that of the block before
//! ```

use std::io;
use std::sync::Arc;

use rootbook_io::File;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const WORD_BYTES: usize = 8;
const WRITE_BYTES: usize = 2 << 20;

/// Where a block starts.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub offset: u64,
    seed: u64,
}

impl Place {
    fn after(self, contents: &[u8]) -> Self {
        Self {
            offset: self.offset + (contents.len() + 2 * WORD_BYTES) as u64,
            seed: xxh3_64_with_seed(contents, self.seed),
        }
    }
}

pub struct BlockReader {
    file: Arc<dyn File>,
    size: u64,
    pub place: Place,
    buffer: Vec<u8>,
}

impl BlockReader {
    pub fn new(file: Arc<dyn File>, place: Place) -> io::Result<Self> {
        Ok(Self { size: file.size()?, file, place, buffer: Vec::new() })
    }

    /// `None` unless it is there, can be read, and is as it was written.
    pub fn next(&mut self) -> Option<&[u8]> {
        let room = self.size.checked_sub(self.place.offset + 2 * WORD_BYTES as u64)?;
        let mut length = [0; WORD_BYTES];
        self.file.read_at(self.place.offset, &mut length).ok()?;
        let length = Some(u64::from_be_bytes(length)).filter(|&length| length <= room)? as usize;
        self.buffer.resize(length + WORD_BYTES, 0);
        self.file.read_at(self.place.offset + WORD_BYTES as u64, &mut self.buffer).ok()?;
        let (contents, checksum) = self.buffer.split_at(length);
        let next = self.place.after(contents);
        if next.seed.to_be_bytes() != checksum {
            return None;
        }
        self.place = next;
        Some(contents)
    }
}

/// After an error it must be dropped.
pub struct BlockWriter {
    pub file: Arc<dyn File>,
    pub place: Place,
    unwritten: Vec<u8>,
}

impl BlockWriter {
    pub fn new(file: Arc<dyn File>, place: Place) -> Self {
        Self { file, place, unwritten: Vec::new() }
    }

    pub fn push(&mut self, contents: &[u8]) -> io::Result<()> {
        self.place = self.place.after(contents);
        self.unwritten.reserve(contents.len() + 2 * WORD_BYTES);
        self.unwritten.extend((contents.len() as u64).to_be_bytes());
        self.unwritten.extend_from_slice(contents);
        self.unwritten.extend(self.place.seed.to_be_bytes());
        let waiting = self.unwritten.len() as u64;
        if waiting >= WRITE_BYTES as u64 {
            self.flush()?;
            self.file.start_writeback(self.place.offset - waiting, waiting);
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let unwritten = std::mem::take(&mut self.unwritten);
        self.file.write_at(self.place.offset - unwritten.len() as u64, &unwritten)
    }
}
