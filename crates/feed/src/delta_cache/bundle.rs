//! 64 [batch files](super::batch_file) in one, for a disk that is short of inodes.
//!
//! ```text
//! for each batch: u64 start ‖ u64 end ‖ the batch files, unchanged
//! ```
//!
//! It is named by its first batch, a multiple of 64. The places need no checksum, since what is read
//! from them is checked. A batch's own file, as a repair writes, goes before its part of a bundle.

use std::io;
use std::ops::Range;

use rootbook_io::File;
use rootbook_protocol::BatchNumber;

pub(super) const BATCHES: u64 = 64;
const PLACE_BYTES: u64 = 16;

/// The batches that share a bundle with this one.
pub(super) fn around(batch: BatchNumber) -> Range<BatchNumber> {
    let first = batch.round_down(BATCHES);
    first..first + BATCHES
}

pub(super) fn name(batch: BatchNumber) -> String {
    format!("{:012}.batches", around(batch).start)
}

pub(super) fn batches_of(name: &str) -> Option<Range<BatchNumber>> {
    let first: BatchNumber = name.strip_suffix(".batches")?.parse().ok()?;
    (first < 1 << 63).then(|| around(first))
}

/// Where the batch's file lies in `bundle`. After damage that is some other stretch of it.
pub(super) fn place(bundle: &dyn File, batch: BatchNumber) -> io::Result<Range<u64>> {
    let mut bounds = [[0; 8]; 2];
    bundle.read_at(batch % BATCHES * PLACE_BYTES, bounds.as_flattened_mut())?;
    let [start, end] = bounds.map(u64::from_be_bytes);
    let end = end.min(bundle.size()?);
    Ok(start.min(end)..end)
}

pub(super) fn encode(files: &[Vec<u8>]) -> Vec<u8> {
    assert_eq!(files.len() as u64, BATCHES);
    let mut bytes = Vec::new();
    let mut offset = BATCHES * PLACE_BYTES;
    for file in files {
        bytes.extend(offset.to_be_bytes());
        offset += file.len() as u64;
        bytes.extend(offset.to_be_bytes());
    }
    files.iter().for_each(|file| bytes.extend_from_slice(file));
    bytes
}
