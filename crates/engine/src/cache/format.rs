//! What a cache's [blocks](super::blocks) hold: a front, runs of cells, and then entries. Numbers are
//! big-endian. A release that does not know the version starts without the file.
//!
//! ```text
//! front      = "RBCA" 2 ‖ the segment's fingerprint, u64 ‖ levels, u8 ‖ the base's batch, u64 ‖ note
//! cell       = hash ‖ whether it is lone, u8 ‖ the index's totals up to its end, u64
//! entry      = batch, u64 ‖ subtree's hash ‖ its count, u64 ‖ n, u32 ‖ n × mark ‖ n × record
//!              ‖ difference, unless it is unknown
//! difference = n, u32 ‖ n × (mark ‖ XOR of a cell's hashes) ‖ note, as the XOR of the two
//! note       = for each part of 32 bytes but those of zeros: its number, u32 ‖ the part
//! mark       = 2 × cell + flag, u32
//! ```
//!
//! A change's flag says that it starts its cell's chain afresh, and a difference's that the cell
//! began or ceased to be lone.

use rootbook_hash::{Digest, Hashable, Lanes};
use rootbook_protocol::{BatchNumber, Hash, Reader, Subtree};

use super::unsaved::xor;
use super::{Flip, Note, NoteParts};
use crate::overlay::Link;
use crate::prefix::Grid;
use crate::state::Version;

const MAGIC: [u8; 5] = *b"RBCA\x02";
pub const CELL_BYTES: usize = 41;
pub const RUN_CELLS: usize = 4096;
const MARK_BYTES: usize = 4;
const XOR_BYTES: usize = 32;

pub struct Front {
    pub segment: u64,
    pub levels: u32,
    pub base: BatchNumber,
    pub note: Vec<u8>,
}

impl Front {
    pub fn encode(&self) -> Vec<u8> {
        let Self { segment, levels, base, note } = self;
        [&MAGIC[..], &segment.to_be_bytes(), &[*levels as u8], &base.to_be_bytes(), note].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes.strip_prefix(&MAGIC)?);
        Some(Self {
            segment: reader.u64().ok()?,
            levels: reader.u8().ok()?.into(),
            base: BatchNumber(reader.u64().ok()?),
            note: reader.rest().to_vec(),
        })
    }
}

#[derive(Clone, Copy)]
pub struct Cell {
    pub hash: Digest,
    pub is_lone: bool,
}

impl Cell {
    pub fn write(&self, index_end: u64, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.hash);
        out.push(self.is_lone.into());
        out.extend_from_slice(&index_end.to_be_bytes());
    }

    pub fn read(bytes: &[u8; CELL_BYTES]) -> (Self, u64) {
        let [hash @ .., is_lone, a, b, c, d, e, f, g, h] = *bytes;
        (Self { hash, is_lone: is_lone == 1 }, u64::from_be_bytes([a, b, c, d, e, f, g, h]))
    }
}

fn mark(cell: u32, flag: bool) -> [u8; MARK_BYTES] {
    (cell << 1 | u32::from(flag)).to_be_bytes()
}

fn unmark(bytes: [u8; MARK_BYTES]) -> (u32, bool) {
    let mark = u32::from_be_bytes(bytes);
    (mark >> 1, mark & 1 == 1)
}

/// One version.
pub struct Entry<'a> {
    pub batch: BatchNumber,
    pub subtree: Subtree,
    marks: &'a [[u8; MARK_BYTES]],
    pub records: &'a [u8],
    pub difference: Option<Difference<'a>>,
}

impl<'a> Entry<'a> {
    /// All but its difference.
    pub fn encode<R: Hashable>(
        lanes: Lanes,
        grid: Grid,
        version: Version,
        changes: &[(R, Link)],
    ) -> Vec<u8> {
        let mut out = Vec::with_capacity((changes.len() + 8) * (R::BYTES + 40));
        out.extend(version.batch.to_be_bytes());
        out.extend(version.subtree.hash.0);
        out.extend(version.subtree.count.to_be_bytes());
        out.extend((changes.len() as u32).to_be_bytes());
        let records = Vec::from_iter(changes.iter().map(|(record, _)| *record));
        for (path, (_, link)) in R::paths(lanes, &records).iter().zip(changes) {
            out.extend(mark(grid.cell_of(path), link.is_base));
        }
        records.iter().for_each(|record| record.write(&mut out));
        out
    }

    pub fn decode<R: Hashable>(bytes: &'a [u8], levels: u32) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let batch = BatchNumber(reader.u64().ok()?);
        let subtree = Subtree { hash: Hash(reader.array().ok()?), count: reader.u64().ok()? };
        let count = reader.u32().ok()? as usize;
        let entry = Self {
            batch,
            subtree,
            marks: reader.take(count * MARK_BYTES).ok()?.as_chunks().0,
            records: reader.take(count * R::BYTES).ok()?,
            difference: match reader.rest() {
                [] => None,
                rest => Some(Difference::decode(rest, levels)?),
            },
        };
        let is_inside = entry.cells().all(|(cell, _)| cell >> levels == 0);
        (is_inside && subtree.count >> 32 == 0).then_some(entry)
    }

    /// The cell of each change, and whether the change starts its chain afresh.
    pub fn cells(&self) -> impl ExactSizeIterator<Item = (u32, bool)> {
        self.marks.iter().copied().map(unmark)
    }
}

/// What leads from a version to the one before, and back.
#[derive(Clone, Copy)]
pub struct Difference<'a> {
    flips: &'a [[u8; MARK_BYTES + XOR_BYTES]],
    /// For [`flip_note`].
    pub note: &'a [u8],
}

impl<'a> Difference<'a> {
    /// `flips` are those of each step in turn.
    pub fn write(flips: &[Flip], [old, new]: [&dyn Note; 2], out: &mut Vec<u8>) {
        let mut flips = flips.to_vec();
        flips.sort_unstable_by_key(|flip| flip.cell);
        flips.dedup_by(|later, kept| {
            let is_same_cell = later.cell == kept.cell;
            if is_same_cell {
                kept.hash = later.applied_to(kept.hash);
                kept.is_lone ^= later.is_lone;
            }
            is_same_cell
        });
        out.extend((flips.len() as u32).to_be_bytes());
        for flip in flips {
            out.extend_from_slice(&mark(flip.cell, flip.is_lone));
            out.extend_from_slice(&flip.hash);
        }
        out.extend(encode_note(new, Some(old)));
    }

    fn decode(bytes: &'a [u8], levels: u32) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let count = reader.u32().ok()? as usize;
        let difference = Self {
            flips: reader.take(count * (MARK_BYTES + XOR_BYTES)).ok()?.as_chunks().0,
            note: reader.rest(),
        };
        let cells = difference.flips().map(|flip| flip.cell).chain([1 << levels]);
        cells.is_sorted_by(|cell, next| cell < next).then_some(difference)
    }

    /// Their cells rise.
    pub fn flips(self) -> impl Iterator<Item = Flip> {
        self.flips.iter().map(|&[a, b, c, d, hash @ ..]| {
            let (cell, is_lone) = unmark([a, b, c, d]);
            Flip { cell, is_lone, hash }
        })
    }
}

pub fn encode_note(note: &dyn Note, earlier: Option<&dyn Note>) -> Vec<u8> {
    let mut out = Vec::new();
    for (number, part) in note.flips(earlier) {
        out.extend(number.to_be_bytes());
        out.extend_from_slice(&part);
    }
    out
}

/// XORs an `encoded` note into `note`. Any order of them gives the same.
pub fn flip_note(note: &mut NoteParts, encoded: &[u8]) {
    for &[a, b, c, d, part @ ..] in encoded.as_chunks::<{ 4 + XOR_BYTES }>().0 {
        let number = u32::from_be_bytes([a, b, c, d]);
        let flipped = xor(&note.remove(&number).unwrap_or_default(), &part);
        if flipped != [0; XOR_BYTES] {
            note.insert(number, flipped);
        }
    }
}
