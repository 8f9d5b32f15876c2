//! The bytes of a log file. Numbers are big-endian, and CRC-32 is the one in zlib.
//!
//! The file is `RBLG`, a version byte of 1, and then any number of runs:
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | the batch that the run leads to |
//! | 8 | the slice's entries after it |
//! | 4 | count |
//! | 4 | CRC-32 of the records |
//! | 8 | seal: XXH3 of the fields above, seeded with the seal before |
//! | count × 50 or 64 | records in strictly rising path order, as in a delta |
//!
//! The first seal is seeded with the segment's fingerprint, so a log is of use only with the
//! segment that it was written for. The log ends before the first run that fails a check.

use std::io;

use rootbook_io::File;
use rootbook_protocol::{BatchNumber, Reader, Record};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PREAMBLE: &[u8] = b"RBLG\x01";
pub const HEAD_BYTES: usize = 32;
const READ_BYTES: usize = 1 << 20;

pub fn file_name(slice: usize) -> String {
    format!("slice-{slice:03}.log")
}

/// What is known of a run without its records.
#[derive(Clone, Copy)]
pub struct RunHead {
    pub batch: BatchNumber,
    pub entries: u64,
    pub count: u32,
    pub checksum: u32,
}

/// Where the next run goes.
#[derive(Clone, Copy)]
pub struct End {
    pub offset: u64,
    pub seal: u64,
}

impl End {
    pub fn of_empty(fingerprint: u64) -> Self {
        Self { offset: PREAMBLE.len() as u64, seal: fingerprint }
    }
}

impl RunHead {
    pub fn record_bytes<R: Record>(self) -> u64 {
        u64::from(self.count) * R::BYTES as u64
    }

    /// Its bytes at `end`, and the end after its records.
    pub fn encode<R: Record>(self, end: End) -> (Vec<u8>, End) {
        let mut bytes = Vec::with_capacity(HEAD_BYTES);
        bytes.extend(self.batch.to_be_bytes());
        bytes.extend(self.entries.to_be_bytes());
        bytes.extend(self.count.to_be_bytes());
        bytes.extend(self.checksum.to_be_bytes());
        let seal = xxh3_64_with_seed(&bytes, end.seal);
        bytes.extend(seal.to_be_bytes());
        let offset = end.offset + HEAD_BYTES as u64 + self.record_bytes::<R>();
        (bytes, End { offset, seal })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        Some(Self {
            batch: BatchNumber::from_be_bytes(reader.array().ok()?),
            entries: u64::from_be_bytes(reader.array().ok()?),
            count: u32::from_be_bytes(reader.array().ok()?),
            checksum: u32::from_be_bytes(reader.array().ok()?),
        })
    }
}

pub fn has_preamble(file: &dyn File) -> bool {
    let mut bytes = [0; PREAMBLE.len()];
    file.read_at(0, &mut bytes).is_ok() && bytes == PREAMBLE
}

/// The run at `end` and the end after it, if every byte of it is sound.
pub fn read_run<R: Record>(
    file: &dyn File,
    end: End,
    buffer: &mut Vec<u8>,
) -> Option<(RunHead, End)> {
    let mut bytes = [0; HEAD_BYTES];
    file.read_at(end.offset, &mut bytes).ok()?;
    let head = RunHead::decode(&bytes)?;
    let (expected, next) = head.encode::<R>(end);
    let records = end.offset + HEAD_BYTES as u64..next.offset;
    let is_sound = expected == bytes && checksum_of(file, records, buffer).ok()? == head.checksum;
    is_sound.then_some((head, next))
}

pub fn checksum_of(
    file: &dyn File,
    bytes: std::ops::Range<u64>,
    buffer: &mut Vec<u8>,
) -> io::Result<u32> {
    let mut hasher = crc32fast::Hasher::new();
    for start in bytes.clone().step_by(READ_BYTES) {
        buffer.resize(READ_BYTES.min((bytes.end - start) as usize), 0);
        file.read_at(start, buffer)?;
        hasher.update(buffer);
    }
    Ok(hasher.finalize())
}
