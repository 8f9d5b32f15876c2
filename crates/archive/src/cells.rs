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

use rootbook_protocol::{DecodeError, Hash, Header, Reader, Subtree};

use crate::checksum::ensure;
use crate::error::{HistoryError, require};
use crate::front::Front;
use crate::names::Name;
use crate::spans::{Level, Span};
use crate::store::HistoryStore;

const PREAMBLE: [u8; 4] = *b"RBc\x01";
pub const HEAD_BYTES: u64 = 5 + 8 * Level::Small.batches();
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

fn encode(depth: usize, batches: &[(Header, Vec<Subtree>)]) -> Vec<u8> {
    let mut head = PREAMBLE.to_vec();
    head.push(depth as u8);
    let mut bytes = vec![0; HEAD_BYTES as usize];
    let mut start = bytes.len();
    let mut before: &[Subtree] = &[];
    for (_, cells) in batches {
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

/// The cells of `header`'s tree. Each that has several entries is taken to have `several`.
fn decode(
    stretch: &[u8],
    depth: usize,
    header: &Header,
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
    ensure(join(&cells).root() == header.post_root, "it lacks a batch's root").map(|()| cells)
}

/// Checks a whole object against its span's fronts.
pub fn check(bytes: &[u8], fronts: &[Front]) -> Result<(), DecodeError> {
    fronts.iter().enumerate().try_for_each(|(place, front)| {
        let (depth, range) = locate(bytes, place)?;
        decode(bytes.get(range).unwrap_or_default(), depth, front.header(), 2).map(drop)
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
        self.put(Name::Cells(span.first), encode(depth, batches).into()).await.map(drop)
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
            decode(&stretch, depth, header, several).map_err(|error| stored.damaged(error))
        })
        .await
    }
}
