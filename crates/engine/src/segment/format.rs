//! The bytes of a segment file. Numbers are big-endian, and CRC-32 is the one in zlib.
//!
//! | Bytes | Field |
//! |---|---|
//! | 4 | `RBSG` |
//! | 1 | version, 1 |
//! | 1 | form, `O` or `B` |
//! | 1 | the number of bits that name a slice |
//! | 1 | slice |
//! | 8 | batch |
//! | count × 50 or 64 | records in strictly rising path order, as in a delta, with no deletes |
//! | ⌈count / 1024⌉ × 4 | CRC-32 of each block of 1,024 records |
//! | 8 | count |
//! | 4 | CRC-32 of every field above except the records |

use rootbook_protocol::{BatchNumber, Form, Slicing};

const MAGIC: &[u8; 4] = b"RBSG";
const VERSION: u8 = 1;

pub const HEAD_BYTES: usize = 16;
const FOOT_BYTES: usize = 12;
pub const BLOCK_RECORDS: usize = 1024;

pub fn file_name(slice: usize) -> String {
    format!("slice-{slice:03}.segment")
}

pub fn slice_named(name: &str) -> Option<usize> {
    name.strip_prefix("slice-")?.strip_suffix(".segment")?.parse().ok()
}

/// What a segment holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub form: Form,
    pub slicing: Slicing,
    pub slice: usize,
    pub batch: BatchNumber,
}

impl Label {
    pub fn head(&self) -> Vec<u8> {
        let form = if self.form == Form::Open { b'O' } else { b'B' };
        let fields = [VERSION, form, self.slicing.into(), self.slice as u8];
        [&MAGIC[..], &fields, &self.batch.to_be_bytes()].concat()
    }

    /// Everything that follows the records.
    pub fn tail(&self, block_checksums: &[u32], count: usize) -> Vec<u8> {
        let mut tail: Vec<u8> = block_checksums.iter().flat_map(|sum| sum.to_be_bytes()).collect();
        tail.extend((count as u64).to_be_bytes());
        tail.extend(framing_checksum(&self.head(), &tail).to_be_bytes());
        tail
    }
}

fn framing_checksum(head: &[u8], tail: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(head);
    hasher.update(tail);
    hasher.finalize()
}

/// Where a file is wrong, and how.
pub struct Fault {
    pub bytes: std::ops::Range<usize>,
    pub cause: &'static str,
}

/// A file's framing, checked.
#[derive(Clone, Copy)]
pub struct Layout {
    pub label: Label,
    pub count: usize,
}

impl Layout {
    pub fn read(file: &[u8]) -> Result<Self, Fault> {
        let fault = |bytes, cause| Fault { bytes, cause };
        if file.len() < HEAD_BYTES + FOOT_BYTES {
            return Err(fault(0..file.len(), "the file is cut short"));
        }
        let (head, foot) = (&file[..HEAD_BYTES], file.len() - FOOT_BYTES);
        let number = |bytes: &[u8]| bytes.iter().fold(0, |high, &low| high << 8 | u64::from(low));
        let bad_head = || fault(0..HEAD_BYTES, "this is not a segment in a known format");
        let label = Label {
            form: if head[5] == b'O' { Form::Open } else { Form::Blind },
            slicing: Slicing::new(head[6]).map_err(|_| bad_head())?,
            slice: head[7].into(),
            batch: BatchNumber(number(&head[8..])),
        };
        if label.head() != head {
            return Err(bad_head());
        }
        let count = u32::try_from(number(&file[foot..foot + 8])).unwrap_or(u32::MAX) as usize;
        let layout = Self { label, count };
        let table = layout.offset_of(count);
        if table + 4 * layout.blocks() != foot {
            return Err(fault(foot..file.len(), "the count does not fit the file's length"));
        }
        let (tail, checksum) = file[table..].split_at(file.len() - table - 4);
        if u64::from(framing_checksum(head, tail)) != number(checksum) {
            return Err(fault(
                table..file.len(),
                "this tail or the file's head fails its checksum",
            ));
        }
        Ok(layout)
    }

    pub fn blocks(&self) -> usize {
        self.count.div_ceil(BLOCK_RECORDS)
    }

    pub fn offset_of(&self, record: usize) -> usize {
        HEAD_BYTES + record * self.label.form.record_bytes()
    }

    pub fn block_bytes(&self, block: usize) -> std::ops::Range<usize> {
        let first = block * BLOCK_RECORDS;
        self.offset_of(first)..self.offset_of(self.count.min(first + BLOCK_RECORDS))
    }

    /// Holds a block's `records` against its checksum in `file`.
    pub fn check_block(&self, file: &[u8], block: usize, records: &[u8]) -> Result<(), Fault> {
        let expected = &file[self.offset_of(self.count) + 4 * block..][..4];
        if crc32fast::hash(records).to_be_bytes() != expected {
            return Err(Fault {
                bytes: self.block_bytes(block),
                cause: "a block fails its checksum",
            });
        }
        Ok(())
    }
}
