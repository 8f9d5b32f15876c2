//! From a cache to a slice.
//!
//! The cells are brought to the window's first version, and the levels above them are hashed once.
//! Each later version is then put in as a step would, but with the hashes that were saved.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;

use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::{BatchNumber, Hash, Subtree};

use super::NoteParts;
use super::blocks::{BlockReader, BlockWriter, Place};
use super::format::{CELL_BYTES, Cell, Entry, Front, RUN_CELLS, flip_note};
use super::progress::{Written, file_name};
use crate::overflow::OverflowTrie;
use crate::overlay::{Link, Overlay};
use crate::prefetch::Prefetcher;
use crate::prefix::Grid;
use crate::segment::{Index, Segment, SegmentWriter};
use crate::state::{State, Version};
use crate::step::overwrite;
use crate::tree::{EMPTY, FEWEST_LEVELS, Head, MOST_LEVELS, Tree};
use crate::undo::Undo;
use crate::words::prefetch;
use crate::{Error, Slice, Store};

/// Cells are asked for this many ahead of their turn.
const AHEAD: usize = 16;

/// Why a slice must be [opened from its records](Store::open) instead.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error("there is none")]
    Missing,
    #[error("it is damaged, cut short or of another release")]
    Damaged,
    #[error("it was made for another segment")]
    OtherSegment,
    #[error("it was made for another amount of memory")]
    OtherMemory,
    #[error("it does not go back to the oldest batch that must be provable")]
    TooNew,
    #[error(transparent)]
    Unread(#[from] Error),
}

impl Store {
    /// Opens a slice with the versions in `window`, or as far towards them as its cache goes, and gives
    /// the newest one's [note](super::Note). It reads no record. The caller then checks each version's
    /// subtree against its header.
    ///
    /// No compaction or load of this slice may be under way.
    pub fn open_cached<R: Hashable>(
        &self,
        slice: usize,
        window: RangeInclusive<BatchNumber>,
    ) -> Result<(Slice<R>, NoteParts), Unusable> {
        let file = self.disk.open(&file_name(slice)).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Unusable::Missing,
            _ => Error::Io(error).into(),
        })?;
        SegmentWriter::sweep(&*self.disk, slice);
        let piece = self.piece::<R>(slice)?;
        let mut blocks = BlockReader::new(file.clone(), Place::default()).map_err(Error::Io)?;
        let front = blocks.next().and_then(Front::decode);
        let front = front.filter(|front| (FEWEST_LEVELS..=MOST_LEVELS).contains(&front.levels));
        let Front { segment, levels, base, note: encoded } = front.ok_or(Unusable::Damaged)?;
        let mut note = NoteParts::new();
        flip_note(&mut note, &encoded);
        if segment != piece.fingerprint() {
            return Err(Unusable::OtherSegment);
        }
        let grid = Grid { slice: self.prefix(slice), levels };
        let (tree, index) = read_cells(&mut blocks, grid).ok_or(Unusable::Damaged)?;

        let subtree = Subtree { hash: Hash::EMPTY, count: piece.count() };
        let mut first = Version { batch: piece.batch(), subtree, changes: 0 };
        let planned = self.budget::<R>(piece.count());
        let mut overlay = Overlay::<R>::empty(planned.has_large_chunks);
        // More than this had spilled to the disk.
        let mut room = planned.overlay_bytes / self.slices_held;
        let mut reached = first.batch;
        let mut later = Vec::new();
        let mut entries = BTreeMap::new();
        let mut end = blocks.place;
        while reached < base.max(*window.end())
            && let Some(bytes) = blocks.next()
        {
            let entry = Entry::decode::<R>(bytes, levels).filter(|entry| entry.batch > reached);
            let entry = entry.ok_or(Unusable::Damaged)?;
            reached = entry.batch;
            let taken = entry.cells().len() * Overlay::<R>::CHANGE_BYTES;
            room = room.checked_sub(taken as u64).ok_or(Unusable::OtherMemory)?;
            let is_early = reached <= *window.start();
            // It lies between the base and the first version, whichever of the two is later.
            if is_early != (reached <= base) {
                flip(&tree, &mut note, &entry)?;
            }
            if is_early {
                let changes = chain_in_place(&tree, &mut overlay, first.changes, &entry);
                first = Version { batch: reached, subtree: entry.subtree, changes };
            } else if reached <= *window.end() {
                later.push(bytes.to_vec());
            }
            if reached <= *window.end() {
                entries.insert(reached, std::mem::replace(&mut end, blocks.place));
            }
        }
        if reached < base {
            return Err(Unusable::Damaged);
        }

        let budget = self.budget_with_levels::<R>(first.subtree.count, levels);
        let budget = budget.ok_or(Unusable::OtherMemory)?;
        first.subtree.hash = hash_above_cells(self.lanes, &tree);
        let segment = piece.batch();
        let stored = Segment::unread(piece, index, budget.is_cold);
        let mut opened =
            Slice::of(self, State::at(first, OverflowTrie::NONE, tree, stored, budget), budget);
        opened.shared.update(|state| state.overlay = overlay);
        for bytes in later {
            let entry = Entry::decode::<R>(&bytes, levels).expect("it was decoded before");
            opened.redo(&entry, &mut note).ok_or(Unusable::Damaged)?;
        }
        let blocks = BlockWriter::new(file, end);
        // A crash may have left them in the page cache alone.
        let unsynced_changes = opened.tip().version.changes;
        *opened.shared.caching.file.lock() =
            Some(Written { blocks, segment, levels, base, entries, unsynced_changes });
        Ok((opened, note))
    }
}

/// A tree that has only its cells.
fn read_cells(blocks: &mut BlockReader, grid: Grid) -> Option<(Tree, Index)> {
    let tree = Tree::empty(grid);
    let mut index = Index::new(grid);
    let length = RUN_CELLS.min(1 << grid.levels) * CELL_BYTES;
    for first in (0..1 << grid.levels).step_by(RUN_CELLS) {
        let run = blocks.next().filter(|run| run.len() == length)?;
        for (bytes, number) in run.as_chunks().0.iter().zip(first..) {
            let (cell, index_end) = Cell::read(bytes);
            tree.set_hash(grid.levels, number, &cell.hash);
            tree.set_head(number, Head::new(0, cell.is_lone));
            index.end_cell(index_end);
        }
    }
    Some((tree, index))
}

/// Takes the cells and the note from an entry's version to the one before, or the other way.
fn flip(tree: &Tree, note: &mut NoteParts, entry: &Entry) -> Result<(), Unusable> {
    let difference = entry.difference.ok_or(Unusable::TooNew)?;
    let levels = tree.grid.levels;
    let mut ahead = difference.flips().skip(AHEAD);
    for flip in difference.flips() {
        if let Some(later) = ahead.next() {
            prefetch(tree.words(levels, later.cell));
            prefetch(tree.head_word(later.cell));
        }
        tree.set_hash(levels, flip.cell, &flip.applied_to(tree.hash(levels, flip.cell)));
        let head = tree.head(flip.cell);
        tree.set_head(flip.cell, Head::new(head.newest_change(), head.is_lone() ^ flip.is_lone));
    }
    flip_note(note, difference.note);
    Ok(())
}

/// Writes an entry's changes after number `done`, where there is room. `relink` makes a change the
/// newest of a cell, and gives the one that was.
fn chain<R: Hashable>(
    overlay: &Overlay<R>,
    done: u64,
    entry: &Entry,
    mut relink: impl FnMut(u32, u64) -> u64,
) {
    let records = Vec::from_iter(entry.records.chunks_exact(R::BYTES).map(R::read));
    let links = (entry.cells().zip(done + 1..))
        .map(|((cell, is_base), number)| Link { previous: relink(cell, number), is_base });
    overlay.write(done + 1, &Vec::from_iter(records.iter().zip(links)));
}

/// For a version that nobody will read. Returns the number of its last change.
fn chain_in_place<R: Hashable>(
    tree: &Tree,
    overlay: &mut Overlay<R>,
    done: u64,
    entry: &Entry,
) -> u64 {
    let last = done + entry.cells().len() as u64;
    if overlay.capacity() < last {
        overlay.grow_to(last);
    }
    chain(overlay, done, entry, |cell, number| {
        let old = tree.head(cell);
        tree.set_head(cell, Head::new(number, old.is_lone()));
        old.newest_change()
    });
    last
}

fn hash_above_cells(lanes: Lanes, tree: &Tree) -> Hash {
    let levels = tree.grid.levels;
    let run = RUN_CELLS.min(1 << levels);
    let mut top = EMPTY;
    for first in (0..1 << levels).step_by(run) {
        let cells = Vec::from_iter(first..first + run as u32);
        let hashes = Vec::from_iter(cells.iter().map(|&cell| tree.hash(levels, cell)));
        top = tree.rehash(lanes, &cells, &hashes, &mut Prefetcher::default());
    }
    Hash(top)
}

impl<R: Hashable> Slice<R> {
    /// Publishes the next version. After `None` the slice is of no use.
    fn redo(&mut self, entry: &Entry, note: &mut NoteParts) -> Option<()> {
        let difference = entry.difference.filter(|_| entry.batch == self.batch() + 1)?;
        flip_note(note, difference.note);
        let shared = self.shared.clone();
        let tree = shared.state().tree.clone();
        let cells = Vec::from_iter(difference.flips().map(|flip| flip.cell));
        let old_heads = Vec::from_iter(cells.iter().map(|&cell| tree.head(cell)));
        let mut newest = Vec::from_iter(old_heads.iter().map(|head| head.newest_change()));

        let done = self.tip().version.changes;
        let changes = done + entry.cells().len() as u64;
        if shared.state().overlay.capacity() < changes {
            shared.update(|state| state.overlay.grow_to(changes));
        }
        let mut is_whole = true;
        chain(&shared.state().overlay, done, entry, |cell, number| {
            let found = cells.binary_search(&cell).inspect_err(|_| is_whole = false);
            found.map_or(0, |at| std::mem::replace(&mut newest[at], number))
        });

        let staged = self.begin_version(entry.batch);
        staged.flips = None;
        staged.retained.version.changes = changes;
        staged.retained.version.subtree.count = entry.subtree.count;
        if !cells.is_empty() {
            let levels = tree.grid.levels;
            let new =
                difference.flips().zip(&old_heads).zip(newest).map(|((flip, old), newest)| {
                    let head = Head::new(newest, old.is_lone() ^ flip.is_lone);
                    (head, flip.applied_to(tree.hash(levels, flip.cell)))
                });
            let (heads, hashes): (Vec<_>, Vec<_>) = new.unzip();
            let undo = Undo::new(levels, cells, old_heads).into();
            let ahead = &mut Prefetcher::default();
            staged.retained.version.subtree.hash =
                overwrite(&shared, &tree, &undo, (&heads, &hashes), ahead);
            staged.add(undo, &tree);
        }
        self.publish(entry.batch).ok().filter(|()| is_whole)
    }
}
