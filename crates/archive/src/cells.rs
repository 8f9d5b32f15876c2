//! Each batch's hashes some levels below the signed table, so that a past proof rebuilds one small
//! subtree and not a slice. Without them it is slow, and still right.
//!
//! ```text
//! "RBc" 0x01 ‖ u8 depth ‖ for each batch of a small span, for each cell: hash[32] ‖ u32 count
//! ```
//!
//! They need no checksum, since they must join up to the signed root.

use rootbook_protocol::{DecodeError, Hash, Header, Reader, Subtree};

use crate::checksum::ensure;
use crate::error::{HistoryError, require};
use crate::front::Front;
use crate::names::Name;
use crate::spans::{Level, Span};
use crate::store::HistoryStore;

const PREAMBLE: [u8; 4] = *b"RBc\x01";
pub const HEAD_BYTES: u64 = 5;
const CELL_BYTES: u64 = 36;
/// A proof hashes a cell's entries, and reads its share of a large block.
const CELL_ENTRIES: u64 = 100_000;
const CELL_CHANGES_PER_BATCH: u64 = 16;
/// Each level doubles what is stored. At this one it is 295 KB a batch.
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

/// Checks a whole object against its span's fronts.
pub fn check(bytes: &[u8], fronts: &[Front]) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    ensure(reader.array()? == PREAMBLE, "it is not of a form that this release reads")?;
    let depth = reader.u8()?;
    fronts.iter().try_for_each(|front| {
        let root = join(&read(depth, &mut reader)?).root();
        ensure(root == front.header().post_root, "it lacks a batch's root")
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
        let mut bytes = PREAMBLE.to_vec();
        bytes.push(depth as u8);
        for (header, cells) in batches {
            let is_bound = cells.len() == 1 << depth && join(cells).root() == header.post_root;
            require(is_bound, || format!("a cell of batch {}", header.batch))?;
            write(cells, &mut bytes);
        }
        self.put(Name::Cells(span.first), bytes.into()).await.map(drop)
    }

    /// One batch's cells, which join up to `whole`, the signed root and count.
    pub(crate) async fn cells(
        &self,
        span: Span,
        header: &Header,
        whole: Subtree,
    ) -> Result<Vec<Subtree>, HistoryError> {
        self.get(Name::Cells(span.first), 0, |stored| async move {
            let depth = match stored.range(0..HEAD_BYTES).await?.strip_prefix(&PREAMBLE) {
                Some(&[depth]) if usize::from(depth) <= MAX_DEPTH => depth,
                _ => return Err(stored.damaged("it is not of a form that this release reads")),
            };
            let length = CELL_BYTES << depth;
            let start = HEAD_BYTES + (header.batch - span.first) * length;
            let bytes = stored.range(start..start + length).await?;
            let cells =
                read(depth, &mut Reader::new(&bytes)).ok().filter(|cells| join(cells) == whole);
            cells.ok_or_else(|| {
                stored.damaged(format!("it lacks the root of batch {}", header.batch))
            })
        })
        .await
    }
}
