//! Each batch's hashes some levels below the signed table, so that a past proof rebuilds one small
//! subtree and not a slice. Without them it is slow, and still right.
//!
//! ```text
//! object  = "RBc" 0x01 ‖ u8 depth ‖ 64 × (u32 start ‖ u32 end) ‖ stretches
//! stretch = every cell of one batch ‖ for each later batch, each cell that changed: u16 place ‖ cell
//! cell    = hash[32] ‖ u8 entries, where 2 stands for any more
//! ```
//!
//! A batch's range starts where its stretch does. A stretch ends before it is twice as long as its
//! first batch, so a quiet ledger pays for its changes alone, and no proof reads much.
//!
//! They need no checksum, since they must join up to the signed root.

use std::ops::Range;

use rootbook_protocol::{DecodeError, Hash, Header, Reader, Root, Subtree};

use crate::checksum::ensure;
use crate::error::{HistoryError, require};
use crate::front::Front;
use crate::names::Name;
use crate::spacing::Spacing;
use crate::spans::{Level, Span};
use crate::store::HistoryStore;

const PREAMBLE: [u8; 4] = *b"RBc\x01";
pub const HEAD_BYTES: u64 = 5 + 8 * Spacing::USUAL.small;
const CELL_BYTES: usize = 33;
/// A proof hashes a cell's entries, and reads its share of a large block.
const CELL_ENTRIES: u64 = 100_000;
const CELL_CHANGES_PER_BATCH: u64 = 16;
/// Each level doubles what is stored. At this one it is 270 KB a batch.
pub const MAX_DEPTH: usize = 13;

/// The depth to store. Nothing need be stored unless that is deeper than the slices.
pub fn cell_depth(entries: u64, changes_per_batch: u64) -> usize {
    let cells =
        entries.div_ceil(CELL_ENTRIES).max(changes_per_batch.div_ceil(CELL_CHANGES_PER_BATCH));
    MAX_DEPTH.min(cells.next_power_of_two().ilog2() as usize)
}

/// The subtree above a whole level of its descendants.
pub fn join(level: &[Subtree]) -> Subtree {
    assert!(level.len().is_power_of_two());
    match level.split_at(level.len() / 2) {
        ([], [only]) => *only,
        (left, right) => Subtree::join(join(left), join(right)),
    }
}

pub fn write(cells: &[Subtree], out: &mut Vec<u8>) {
    for cell in cells {
        out.extend(cell.hash.0);
        out.extend(u32::try_from(cell.count).expect("a cell is a small subtree").to_be_bytes());
    }
}

pub fn read(depth: u8, reader: &mut Reader<'_>) -> Result<Vec<Subtree>, DecodeError> {
    ensure(usize::from(depth) <= MAX_DEPTH, "its cells are too deep")?;
    let cell = |_| Ok(Subtree { hash: Hash(reader.array()?), count: reader.u32()?.into() });
    (0..1 << depth).map(cell).collect()
}

fn encode_cell(cell: &Subtree) -> impl Iterator<Item = u8> {
    cell.hash.0.into_iter().chain([cell.count.min(2) as u8])
}

fn encode<'a>(depth: usize, batches: impl Iterator<Item = &'a Vec<Subtree>>) -> Vec<u8> {
    let mut head = PREAMBLE.to_vec();
    head.push(depth as u8);
    let mut bytes = vec![0; HEAD_BYTES as usize];
    let mut start = bytes.len();
    let mut before: &[Subtree] = &[];
    for cells in batches {
        let end = bytes.len();
        for (place, (cell, old)) in (0u16..).zip(cells.iter().zip(before)) {
            if cell.hash != old.hash {
                bytes.extend(place.to_be_bytes().into_iter().chain(encode_cell(cell)));
            }
        }
        if before.is_empty() || bytes.len() - start >= 2 * (CELL_BYTES << depth) {
            start = end;
            bytes.truncate(end);
            bytes.extend(cells.iter().flat_map(encode_cell));
        }
        head.extend([start, bytes.len()].into_iter().flat_map(|at| (at as u32).to_be_bytes()));
        before = cells;
    }
    bytes[..head.len()].copy_from_slice(&head);
    bytes
}

/// The depth, and where the cells of the `place`th batch are.
fn locate(head: &[u8], place: usize) -> Result<(usize, Range<usize>), DecodeError> {
    let mut reader = Reader::new(head);
    ensure(reader.array()? == PREAMBLE, "it is not of a form that this release reads")?;
    let depth = usize::from(reader.u8()?);
    reader.take(8 * place)?;
    let range = reader.u32()? as usize..reader.u32()? as usize;
    let fits = depth <= MAX_DEPTH && (1..2 * (CELL_BYTES << depth)).contains(&range.len());
    ensure(fits, "its index is wrong").map(|()| (depth, range))
}

/// The cells under `root`. Each that has several entries is taken to have `several`.
fn decode(
    stretch: &[u8],
    depth: usize,
    root: Root,
    several: u64,
) -> Result<Vec<Subtree>, DecodeError> {
    let cell = |reader: &mut Reader<'_>| -> Result<_, DecodeError> {
        let hash = Hash(reader.array()?);
        let entries = usize::from(reader.u8()?);
        ensure(entries <= 2, "a cell's count is wrong")?;
        Ok(Subtree { hash, count: [0, 1, several][entries] })
    };
    let mut reader = Reader::new(stretch);
    let mut cells = (0..1 << depth).map(|_| cell(&mut reader)).collect::<Result<Vec<_>, _>>()?;
    while !reader.rest().is_empty() {
        let place = usize::from(u16::from_be_bytes(reader.array()?));
        ensure(place < cells.len(), "it changes a cell that is not there")?;
        cells[place] = cell(&mut reader)?;
    }
    ensure(join(&cells).root() == root, "it lacks a batch's root").map(|()| cells)
}

/// Checks a whole object against its span's fronts.
pub fn check(bytes: &[u8], fronts: &[Front]) -> Result<(), DecodeError> {
    fronts.iter().enumerate().try_for_each(|(place, front)| {
        let (depth, range) = locate(bytes, place)?;
        decode(bytes.get(range).unwrap_or_default(), depth, front.header().post_root, 2).map(drop)
    })
}

impl HistoryStore {
    /// `batches` has each header of a small span, with all of its tree's nodes at one depth.
    pub async fn put_cells(
        &self,
        span: Span,
        depth: usize,
        batches: &[(Header, Vec<Subtree>)],
    ) -> Result<(), HistoryError> {
        assert!(span.level == Level::Small && depth <= MAX_DEPTH);
        assert!(batches.iter().map(|(header, _)| header.batch).eq(span.first.through(span.last)));
        for (header, cells) in batches {
            let is_bound = cells.len() == 1 << depth && join(cells).root() == header.post_root;
            require(is_bound, || format!("a cell of batch {}", header.batch))?;
        }
        let bytes = encode(depth, batches.iter().map(|(_, cells)| cells));
        self.put(Name::Cells(span.first), bytes.into()).await.map(drop)
    }

    /// One batch's cells, which join up to its root. Counts above one are only shares of `whole`'s.
    pub(crate) async fn cells(
        &self,
        span: Span,
        header: &Header,
        whole: Subtree,
    ) -> Result<Vec<Subtree>, HistoryError> {
        self.get(Name::Cells(span.first), 0, |stored| async move {
            let head = stored.range(0..HEAD_BYTES).await?;
            let located = locate(&head, (header.batch - span.first) as usize);
            let (depth, range) = located.map_err(|error| stored.damaged(error))?;
            let stretch = stored.range(range.start as u64..range.end as u64).await?;
            let several = (whole.count >> depth).max(2);
            decode(&stretch, depth, header.post_root, several)
                .map_err(|error| stored.damaged(error))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_batch_comes_back_and_a_quiet_span_is_small() {
        const DEPTH: usize = 8;
        let whole = CELL_BYTES << DEPTH;
        for (changes, most_bytes) in
            [(0, whole), (3, 2 * whole), (40, 19 * whole), (256, 64 * whole)]
        {
            let mut cells = vec![Subtree { hash: Hash([255; 32]), count: 2 }; 1 << DEPTH];
            let batches = Vec::from_iter((0..64).map(|batch| {
                for place in batch * changes..(batch + 1) * changes {
                    cells[place % (1 << DEPTH)].hash = Hash([batch as u8 + 1; 32]);
                }
                cells.clone()
            }));
            let bytes = encode(DEPTH, batches.iter());
            assert!(bytes.len() <= HEAD_BYTES as usize + most_bytes, "{changes} changes");
            for (place, cells) in batches.iter().enumerate() {
                let (depth, range) = locate(&bytes, place).unwrap();
                let (stretch, root) = (&bytes[range], join(cells).root());
                assert_eq!(decode(stretch, depth, root, 2).as_ref(), Ok(cells));
                decode(&stretch[..stretch.len() - 1], depth, root, 2).unwrap_err();
            }
        }
    }
}
