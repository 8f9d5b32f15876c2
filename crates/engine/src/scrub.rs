//! Looking for damage where no batch or proof happens to read.

use rootbook_hash::{Digest, Hashable};
use rootbook_protocol::{AssetList, Path};

use crate::prefetch::Prefetcher;
use crate::segment::BLOCK_RECORDS;
use crate::subtrees::hash_each;
use crate::tree::EMPTY;
use crate::view::View;
use crate::{Damage, Error, Reader};

/// Segments that a start from caches has not read are checked this many times faster than the round
/// goes. A checksum costs far less than hashing, and a crash is when damage is likeliest.
const UNREAD_PACE: usize = 32;

/// Goes round a store's slices for ever: first a slice's segment, then its newest tree.
#[derive(Default)]
pub struct Scrubber {
    /// A place in the caller's list of slices.
    position: usize,
    next_record: u64,
    next_path: Path,
    rounds: u64,
}

impl Scrubber {
    /// Checks about `records` more records, and stops early at the end of a round.
    ///
    /// An error names its slice, and the next call moves on to the slice after it.
    pub fn step<R: Hashable>(
        &mut self,
        slices: &[Reader<R>],
        assets: &AssetList,
        records: usize,
    ) -> Result<(), (usize, Error)> {
        check_unread(slices, records.saturating_mul(UNREAD_PACE))?;
        let (round, mut checked) = (self.rounds, 0);
        while checked < records && self.rounds == round && !slices.is_empty() {
            let slice = &slices[self.position % slices.len()];
            let stretch = self.check_stretch(slice, assets);
            if !matches!(stretch, Ok((_, true))) {
                let position = (self.position + 1) % slices.len();
                *self =
                    Self { position, rounds: round + u64::from(position == 0), ..Self::default() };
            }
            checked += stretch.map_err(|error| (slice.slice(), error))?.0;
        }
        Ok(())
    }

    /// How many times every slice has been gone over.
    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// Returns how many records were checked, and whether the slice has more.
    fn check_stretch<R: Hashable>(
        &mut self,
        slice: &Reader<R>,
        assets: &AssetList,
    ) -> Result<(usize, bool), Error> {
        let piece = slice.piece();
        if self.next_record < piece.count() {
            piece.encoded(self.next_record, BLOCK_RECORDS)?;
            self.next_record += BLOCK_RECORDS as u64;
            return Ok((BLOCK_RECORDS, true));
        }
        if self.next_path == Path::ZERO {
            piece.check_framing()?;
        }
        let check = |view: &View<R>| {
            let (level, node, next) = view.stretch_at(&self.next_path);
            Ok((check_nodes(view, level, node, assets)?, next))
        };
        match slice.pin_newest().read(check) {
            // A batch came in between. The next call looks at that.
            Err(Error::NotRetained { .. }) => Ok((1, true)),
            Err(error) => Err(error),
            Ok((checked, next)) => {
                self.next_path = next.unwrap_or_default();
                Ok((checked, next.is_some()))
            }
        }
    }
}

fn check_unread<R: Hashable>(
    slices: &[Reader<R>],
    mut records: usize,
) -> Result<(), (usize, Error)> {
    for slice in slices {
        let segment = slice.shared.state().segment.clone();
        while records > 0 {
            match segment.check_unread_block().map_err(|damage| (slice.slice(), damage.into()))? {
                0 => break,
                checked => records = records.saturating_sub(checked),
            }
        }
    }
    Ok(())
}

/// Rehashes the cells under a node from their records, and every node above them from its children.
fn check_nodes<R: Hashable>(
    view: &View<R>,
    level: u32,
    node: u32,
    assets: &AssetList,
) -> Result<usize, Error> {
    let (grid, lanes) = (view.grid, view.lanes);
    let wrong = |level, node| {
        Damage::in_memory(grid.prefix(level, node), "a hash does not match what is below it")
    };
    // Each level's parents, from the top. Their children are read.
    let parents = |above: u32| match above.checked_sub(level) {
        Some(below) => node << below..(node + 1) << below,
        None => node >> (level - above)..(node >> (level - above)) + 1,
    };
    let children = |above: u32| 2 * parents(above).start..2 * parents(above).end;
    let rows = view.rows((0..grid.levels).map(children))?;

    let cells = grid.cells(level, node);
    let heads = view.heads(cells.clone());
    let entries = view.entries_from(cells.clone(), &heads)?;
    let mut ends = vec![0];
    for cell in cells.clone() {
        let start = ends[ends.len() - 1];
        let inside = entries.paths[start..].iter().take_while(|path| grid.cell_of(path) == cell);
        ends.push(start + inside.count());
    }
    let leaves = lanes.leaves(&entries.paths, &R::value_hashes(lanes, &entries.records, assets)?);
    let buckets = ends.windows(2).map(|ends| (ends[0]..ends[1], grid.cell_depth()));
    let buckets = hash_each(lanes, &entries.paths, &leaves, buckets, &mut Prefetcher::default());
    for (at, cell) in cells.enumerate() {
        let is_of_later_batch = heads[at].newest_change() > view.changes;
        let is_head_right =
            is_of_later_batch || heads[at].is_lone() == (ends[at + 1] - ends[at] == 1);
        let hash = buckets[at];
        let is_overflow_right = (view.overflow.in_cell(grid, cell))
            .is_none_or(|it| it.is_sound() && it.subtree(grid.cell_depth()).hash.0 == hash);
        if hash != rows[grid.levels as usize - 1][at] || !is_head_right || !is_overflow_right {
            return Err(wrong(grid.levels, cell).into());
        }
    }

    // Children before parents, since a damaged hash also fails its parent.
    for above in (0..grid.levels).rev() {
        let pairs: &[[Digest; 2]] = rows[above as usize].as_chunks().0;
        let mut hashes = vec![EMPTY; pairs.len()];
        lanes.inner_nodes(pairs, &mut hashes);
        for ((parent, pair), hash) in parents(above).zip(pairs).zip(hashes) {
            let stored = match above.checked_sub(1) {
                None => view.subtree.hash.0,
                Some(row) => rows[row as usize][(parent - children(row).start) as usize],
            };
            // Damage does not make a hash equal another, so a lifted one needs no count to back it.
            if stored != hash && *pair != [stored, EMPTY] && *pair != [EMPTY, stored] {
                return Err(wrong(above, parent).into());
            }
        }
    }
    Ok(entries.len().max(buckets.len()))
}
