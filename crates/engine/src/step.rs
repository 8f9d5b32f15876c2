//! One step of a batch: fetch and resolve, then overwrite.
//!
//! All that can fail comes first, and writes nothing that any version reads. So a step that fails
//! leaves no trace.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use rootbook_hash::{Digest, Hashable};
use rootbook_protocol::{AssetList, Hash, Path, Subtree, ValueHash};

use crate::fetch::{Entries, Found, fetch};
use crate::overflow::{OverflowTrie, has_shared_word};
use crate::overlay::Link;
use crate::prefetch::{CALL, Prefetcher};
use crate::prefix::{compare, leading_word};
use crate::state::{Retained, Shared, State};
use crate::subtrees::hash_each;
use crate::tree::{EMPTY, Head, Tree};
use crate::undo::Undo;
use crate::{ApplyError, Damage, Error};

/// Buckets that are taken from fetch to hash together: enough to overlap the misses and fill the
/// lanes, few enough to stay in the cache.
const GROUP: usize = 128;
/// Enough to fill a disk's queue. A thread that asked for all its buckets at once would wait for room in
/// that queue, and then hash while the disk stood idle.
const GROUPS_READ_AHEAD: usize = 2;
/// About the most that are asked ahead for at a time.
const LINES_A_CELL: usize = 24;

/// What a step did to a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied<R> {
    pub subtree: Subtree,
    /// In path order, without the updates that changed nothing.
    pub changes: Vec<Change<R>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<R> {
    pub path: Path,
    pub old: Option<R>,
    /// As a delta holds it, so a delete is a record too.
    pub new: R,
    /// Of `new`. Zeros for a delete.
    pub value_hash: ValueHash,
}

/// The paths that a step updates.
#[derive(Clone, Copy)]
pub struct Updates<'a> {
    pub paths: &'a [Path],
    /// Which of them give only their first 64 bits. It is empty if none does.
    pub truncated: &'a [bool],
}

impl<'a> Updates<'a> {
    pub fn exactly(paths: &'a [Path]) -> Self {
        Self { paths, truncated: &[] }
    }

    /// Whether update `index` is taken to mean `held`. The paths must still rise if it is.
    #[inline]
    fn stands_for(self, index: usize, held: &Path) -> bool {
        self.truncated.get(index) == Some(&true)
            && leading_word(held) == leading_word(&self.paths[index])
            && self.paths.get(index + 1).is_none_or(|next| compare(held, next).is_lt())
    }
}

/// What a step changed, and what it overwrote if it changed anything.
type Stepped<R> = (Vec<Change<R>>, Option<Arc<Undo>>);

/// Applies updates, whose paths rise, to the newest version, `tip`. Cells with more than
/// `max_bucket` entries become overflow cells.
pub fn step<R: Hashable, E>(
    shared: &Shared<R>,
    tip: &mut Retained<R>,
    max_bucket: usize,
    assets: &AssetList,
    updates: Updates,
    mut resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
) -> Result<Stepped<R>, ApplyError<E>> {
    let (paths, state) = (updates.paths, shared.state());
    let state: &State<R> = &state;
    let (lanes, tree) = (shared.store.lanes, &*state.tree);
    let (mut cells, mut starts) =
        (Vec::with_capacity(paths.len()), Vec::with_capacity(paths.len() + 1));
    for (at, cell) in paths.iter().map(|path| tree.grid.cell_of(path)).enumerate() {
        if cells.last() != Some(&cell) {
            cells.push(cell);
            starts.push(at);
        }
    }
    starts.push(paths.len());

    let mut step = Step::new(shared, tip, max_bucket, paths.len());
    // While a group is hashed, the next one's buckets are fetched, and where those after that lie.
    let size = cells.len().div_ceil(cells.len().div_ceil(GROUP).max(1)).max(1);
    let group = |number: usize| cells.chunks(size).nth(number).unwrap_or_default();
    state.segment.start_reading(cells.iter().copied().take(GROUPS_READ_AHEAD * size));
    state.prefetch_cells(group(0), &mut step.ahead);
    step.ahead.flush();
    state.prefetch_buckets(group(0), &mut step.ahead);
    state.prefetch_cells(group(1), &mut step.ahead);
    for (number, cells) in cells.chunks(size).enumerate() {
        state.segment.start_reading(group(number + GROUPS_READ_AHEAD).iter().copied());
        step.ahead.flush();
        let heads = Vec::from_iter(cells.iter().map(|&cell| tree.head(cell)));
        if heads.iter().any(|head| head.newest_change() > tip.version.changes) {
            return Err(Damage::in_memory(shared.prefix, "a chain starts in the future").into());
        }
        let fetched = fetch(lanes, state, (tip.version.changes, &tip.overflow), cells, &heads)?;
        state.prefetch_buckets(group(number + 1), &mut step.ahead);
        state.prefetch_cells(group(number + 2), &mut step.ahead);
        if group(number + 1).is_empty() {
            tree.prefetch_paths(group(0), &mut step.ahead);
        }
        step.entries.reserve(fetched.entries.len() + cells.len());
        for (at, found) in fetched.buckets.iter().enumerate() {
            let places = starts[number * size + at]..starts[number * size + at + 1];
            step.resolve(
                (cells[at], heads[at]),
                updates,
                places,
                &fetched.entries,
                found,
                &mut resolver,
            )?;
        }
        step.finish_group(state, assets)?;
    }
    Ok(step.overwrite(tree, tip))
}

/// A bucket that the step changes.
struct NewBucket {
    /// Its entries, or only the changed ones if it is an overflow cell.
    entries: Range<usize>,
    changes: Range<usize>,
    is_overflowed: bool,
    chain_length: usize,
}

struct Step<'a, R> {
    shared: &'a Shared<R>,
    max_bucket: usize,
    overflow: OverflowTrie<R>,
    /// The number of the last change in the overlay.
    written: u64,
    changes: Vec<Change<R>>,
    ahead: Prefetcher,

    /// The changed cells, and for each what it had and what it gets.
    cells: Vec<u32>,
    old_heads: Vec<Head>,
    heads: Vec<Head>,
    hashes: Vec<Digest>,

    /// The group under way.
    buckets: Vec<NewBucket>,
    entries: Entries<R>,
    /// Where the record of each of its changes is among the entries, unless it deletes.
    entry_of_change: Vec<u32>,
}

impl<'a, R: Hashable> Step<'a, R> {
    fn new(shared: &'a Shared<R>, tip: &Retained<R>, max_bucket: usize, updates: usize) -> Self {
        Self {
            shared,
            max_bucket,
            overflow: tip.overflow.clone(),
            written: tip.version.changes,
            changes: Vec::with_capacity(updates),
            ahead: Prefetcher::with_capacity(LINES_A_CELL * updates.min(GROUP)),
            cells: Vec::with_capacity(updates),
            old_heads: Vec::with_capacity(updates),
            heads: Vec::with_capacity(updates),
            hashes: Vec::with_capacity(updates),
            buckets: Vec::with_capacity(updates.min(GROUP)),
            entries: Entries::with_capacity(0),
            entry_of_change: Vec::with_capacity(updates.min(GROUP)),
        }
    }

    /// Merges the updates that end in one bucket into it.
    #[inline]
    fn resolve<E>(
        &mut self,
        (cell, head): (u32, Head),
        updates: Updates,
        places: Range<usize>,
        fetched: &Entries<R>,
        found: &Found,
        resolver: &mut impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<(), ApplyError<E>> {
        let (first_entry, first_change) = (self.entries.len(), self.changes.len());
        let mut unmerged = found.entries.clone();
        for index in places {
            let mut path = updates.paths[index];
            let mut old = if found.is_overflowed { self.overflow.get(&path) } else { None };
            while old.is_none() && !unmerged.is_empty() {
                let (held, record) =
                    (&fetched.paths[unmerged.start], &fetched.records[unmerged.start]);
                match compare(held, &path) {
                    Ordering::Less => self.entries.push(held, record),
                    Ordering::Equal => old = Some(*record),
                    Ordering::Greater if updates.stands_for(index, held) => {
                        (path, old) = (*held, Some(*record))
                    }
                    Ordering::Greater => break,
                }
                unmerged.start += 1;
            }
            let new = resolver(index, old.as_ref());
            let new = new.map_err(|cause| ApplyError::Refused { index, cause })?;
            let new = new.filter(|record| !record.is_delete());
            if let Some(record) = new.or(old.map(R::deleted)).filter(|_| new != old) {
                self.entry_of_change.push(self.entries.len() as u32);
                self.changes.push(Change { path, old, new: record, value_hash: ValueHash::ZERO });
            }
            new.iter().for_each(|record| self.entries.push(&path, record));
        }

        let changes = first_change..self.changes.len();
        if changes.is_empty() {
            self.entries.truncate(first_entry);
            return Ok(());
        }
        self.entries.extend(fetched, unmerged);
        let (entries, is_overflowed) = (first_entry..self.entries.len(), found.is_overflowed);
        self.buckets.push(NewBucket {
            entries,
            changes,
            is_overflowed,
            chain_length: found.chain_length,
        });
        self.cells.push(cell);
        self.old_heads.push(head);
        Ok(())
    }

    /// Hashes the group's new buckets, and writes their changes past the end of the overlay.
    fn finish_group(&mut self, state: &State<R>, assets: &AssetList) -> Result<(), Error> {
        let (lanes, grid, entries) = (self.shared.store.lanes, state.tree.grid, &self.entries);
        let [mut value_hashes, mut leaf_hashes] = [(); 2].map(|()| vec![EMPTY; entries.len()]);
        let mut pairs = [[EMPTY; 2]; CALL];
        for call in self.ahead.calls(entries.len()) {
            let (paths, values) = (&entries.paths[call.clone()], &mut value_hashes[call.clone()]);
            R::value_hashes_into(lanes, &entries.records[call.clone()], assets, values)?;
            for ((pair, path), value) in pairs.iter_mut().zip(paths).zip(values) {
                *pair = [path.0, *value];
            }
            lanes.leaves_into(&pairs[..call.len()], &mut leaf_hashes[call]);
        }
        for (change, entry) in
            self.changes.iter_mut().rev().zip(self.entry_of_change.drain(..).rev())
        {
            if !change.new.is_delete() {
                change.value_hash = ValueHash(value_hashes[entry as usize]);
            }
        }
        let any_shared_word = has_shared_word(&entries.paths);
        for bucket in &mut self.buckets {
            bucket.is_overflowed |= bucket.entries.len() > self.max_bucket
                || any_shared_word && has_shared_word(&entries.paths[bucket.entries.clone()]);
        }
        // An overflow cell takes no hashing here, and gets its hash afterwards.
        let parts = self.buckets.iter().map(|bucket| {
            (if bucket.is_overflowed { 0..0 } else { bucket.entries.clone() }, grid.cell_depth())
        });
        self.hashes.extend(hash_each(lanes, &entries.paths, &leaf_hashes, parts, &mut self.ahead));

        let mut chained = Vec::with_capacity(2 * self.buckets.len());
        for bucket in self.buckets.drain(..) {
            let (at, changes) = (self.heads.len(), &self.changes[bucket.changes]);
            let deletes = changes.iter().filter(|change| change.new.is_delete());
            let mut count = bucket.entries.len();
            let is_overflowed = bucket.is_overflowed;
            if is_overflowed {
                let edit =
                    |at| (entries.paths[at], Some((entries.records[at], Hash(leaf_hashes[at]))));
                self.overflow
                    .edit(&Vec::from_iter(deletes.clone().map(|change| (change.path, None))));
                self.overflow.edit(&Vec::from_iter(bucket.entries.clone().map(edit)));
                let subtrie = self.overflow.in_cell(grid, self.cells[at]);
                let subtree = subtrie.map_or(Subtree::EMPTY, |it| it.subtree(grid.cell_depth()));
                count = subtree.count as usize;
                self.hashes[at] = subtree.hash.0;
            }

            // A busy entry would lengthen its chain with every batch until the next compaction, so
            // a long chain starts afresh with the whole bucket. An overflow cell's is read only
            // once it is empty.
            let is_long = !is_overflowed && bucket.chain_length + changes.len() > 2 * count + 4;
            let mut link = Link { previous: self.old_heads[at].newest_change(), is_base: is_long };
            let mut chain = |record| {
                chained.push((record, Link { is_base: link.is_base || is_overflowed, ..link }));
                link = Link { previous: self.written + chained.len() as u64, is_base: false };
            };
            if is_long {
                deletes
                    .map(|change| &change.new)
                    .chain(&entries.records[bucket.entries])
                    .for_each(chain);
            } else {
                changes.iter().for_each(|change| chain(&change.new));
            }
            self.heads.push(Head::new(link.previous, count == 1));
        }

        let last = self.written + chained.len() as u64;
        if self.shared.state().overlay.capacity() < last {
            self.shared.update(|state| state.overlay.grow_to(last));
        }
        self.shared.state().overlay.write(self.written + 1, &chained);
        self.written = last;
        self.entries.truncate(0);
        Ok(())
    }

    fn overwrite(mut self, tree: &Tree, tip: &mut Retained<R>) -> Stepped<R> {
        if self.cells.is_empty() {
            return (self.changes, None);
        }
        let undo = Arc::new(Undo::new(tree.grid.levels, self.cells, self.old_heads));
        let subtree = &mut tip.version.subtree;
        subtree.hash =
            overwrite(self.shared, tree, &undo, (&self.heads, &self.hashes), &mut self.ahead);
        subtree.count += self.changes.iter().filter(|change| change.old.is_none()).count() as u64;
        subtree.count -= self.changes.iter().filter(|change| change.new.is_delete()).count() as u64;
        (tip.version.changes, tip.overflow) = (self.written, self.overflow);
        (self.changes, Some(undo))
    }
}

/// Gives the cells of `undo`, which has no hash yet, new heads and hashes, in the order that
/// [`state`](crate::state) demands. Returns the slice's hash.
pub fn overwrite<R: Hashable>(
    shared: &Shared<R>,
    tree: &Tree,
    undo: &Arc<Undo>,
    (heads, hashes): (&[Head], &[Digest]),
    ahead: &mut Prefetcher,
) -> Hash {
    shared.update(|state| state.staged.push(undo.clone()));
    let mut top = EMPTY;
    for group in undo.groups() {
        let cells = &undo.nodes()[group.clone()];
        ahead.flush();
        let later = undo.nodes()[group.end..].chunks(group.len()).next();
        later.into_iter().for_each(|cells| tree.prefetch_paths(cells, ahead));
        undo.save(tree, group.clone());
        group.clone().for_each(|at| tree.set_head(undo.nodes()[at], heads[at]));
        top = tree.rehash(shared.store.lanes, cells, &hashes[group], ahead);
    }
    Hash(top)
}
