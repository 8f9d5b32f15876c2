//! Reading one published version out of a tree that later ones are overwriting.
//!
//! Each method reads the tree first and the state second, as [`state`](crate::state) demands.

use std::ops::Range;

use rootbook_hash::{Digest, Hashable, Lanes};
use rootbook_protocol::{BatchNumber, Hash, Path, Subtree};

use crate::Error;
use crate::fetch::{Entries, Fetched, fetch};
use crate::overflow::OverflowTrie;
use crate::prefetch::Prefetcher;
use crate::prefix::Grid;
use crate::state::{Loaded, Shared, State};
use crate::tree::{EMPTY, Head};
use crate::undo::Undo;
use crate::words::prefetch;

/// A scan takes about this many entries at a time, and at most this many cells.
const STRETCH: u64 = 2048;

pub struct View<'a, R> {
    shared: &'a Shared<R>,
    batch: BatchNumber,
    /// The state as the read began.
    start: &'a State<R>,
    pub grid: Grid,
    pub lanes: Lanes,
    /// The version's overflow cells, and the number of its last change.
    pub overflow: &'a OverflowTrie<R>,
    pub changes: u64,
    pub subtree: Subtree,
}

/// A bit for each level that is in the gap of one of `undos`.
fn lacking(undos: &[&Undo]) -> u64 {
    undos.iter().fold(0, |levels, undo| levels | undo.lacking())
}

/// Gives each of some `nodes` the hash that it had before all of `undos`, which are oldest first.
fn put_back(undos: &[&Undo], level: u32, nodes: impl Iterator<Item = u32>, hashes: &mut [Digest]) {
    for (node, hash) in nodes.zip(hashes) {
        *hash = *undos.iter().find_map(|undo| undo.find(level, node)?.get()).unwrap_or(hash);
    }
}

impl<R: Hashable> View<'_, R> {
    /// Runs `read` until no undoing or resizing has got in its way. Whatever it made of such a
    /// moment is thrown away, errors included.
    pub fn read<T>(
        shared: &Shared<R>,
        batch: BatchNumber,
        read: impl Fn(&View<R>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let start = shared.state();
            let (_, retained) = start.find(batch)?;
            let result = read(&View {
                shared,
                batch,
                start: &start,
                grid: start.tree.grid,
                lanes: shared.store.lanes,
                overflow: &retained.overflow,
                changes: retained.version.changes,
                subtree: retained.version.subtree,
            });
            if shared.state().epoch == start.epoch {
                return result;
            }
        }
    }

    fn gone(&self, state: &State<R>) -> Error {
        let (oldest, newest) = state.retained().into_inner();
        Error::NotRetained { batch: self.batch, oldest, newest }
    }

    /// The state now, and the version's place in its window.
    fn now(&self) -> Result<(Loaded<R>, usize), Error> {
        let state = self.shared.state();
        if state.epoch != self.start.epoch {
            return Err(self.gone(&state));
        }
        let (place, _) = state.find(self.batch)?;
        Ok((state, place))
    }

    /// What every step since the version at `place` replaced, oldest first, and the levels that
    /// they all have.
    fn undos<'s>(&self, state: &'s State<R>, place: usize) -> (Vec<&'s Undo>, u32) {
        let mut undos = Vec::with_capacity(state.window.len() - place + state.staged.len() - 1);
        let mut levels = self.grid.levels;
        state
            .window
            .iter_from(place + 1)
            .filter_map(|later| later.undos.first())
            .for_each(prefetch);
        for later in state.window.iter_from(place + 1) {
            undos.extend(later.undos.iter().map(|undo| &**undo));
            levels = levels.min(later.undo_levels);
        }
        undos.extend(state.staged.iter_from(0).map(|undo| &**undo));
        (undos, levels)
    }

    /// The siblings on the way to `cell`, from the top, as far down as the version's are still
    /// known. With them comes the cell's head before a later step changed it, if a record has that.
    /// A busy cell's newest head is a link further away for every later batch, and each is a cache
    /// miss.
    pub fn siblings(&self, cell: u32) -> Result<(Vec<Hash>, Option<Head>), Error> {
        let (tree, bottom) = (&self.start.tree, self.grid.levels);
        let above = |level: u32| cell >> (bottom - level);
        let mut ahead = Prefetcher::with_capacity(64);
        self.start.prefetch_cells(&[cell], &mut ahead);
        tree.prefetch_paths(&[cell], &mut ahead);
        ahead.flush();
        let mut siblings = Vec::with_capacity(bottom as usize + 16);
        siblings.extend((1..=bottom).map(|level| Hash(tree.hash(level, above(level) ^ 1))));
        self.start.prefetch_buckets(&[cell], &mut ahead);
        ahead.flush();

        let (state, place) = self.now()?;
        let (undos, levels) = self.undos(&state, place);
        undos.iter().copied().for_each(prefetch);
        let lacking = lacking(&undos);
        let levels = (1..=levels).rfind(|level| lacking >> level & 1 == 0).unwrap_or(0);
        let lacking = lacking & ((1 << levels) - 1);
        siblings.truncate(levels as usize);
        undos.iter().for_each(|undo| undo.prefetch(above(undo.levels)));
        undos.iter().for_each(|undo| undo.prefetch_more(above(undo.levels)));
        // A bit for each level whose sibling no step so far has replaced.
        let mut unfound = ((2u64 << levels) - 2) & !lacking;
        let mut found = Vec::with_capacity(if undos.is_empty() { 0 } else { siblings.len() });
        let mut head = None;
        for undo in undos {
            let reach = undo.reach(above(undo.levels));
            if reach == bottom && head.is_none() {
                head = Some(undo.head(cell));
            }
            let mut likely = unfound & ((4 << reach) - 1);
            while likely != 0 {
                let level = likely.trailing_zeros();
                likely &= likely - 1;
                if let Some(old) = undo.find(level, above(level) ^ 1) {
                    found.push((level, old));
                    unfound &= !(1 << level);
                }
            }
        }
        // Each pass waits for all its misses at once.
        found.iter().for_each(|(_, old)| old.prefetch());
        let found =
            Vec::from_iter(found.into_iter().filter_map(|(level, old)| Some((level, old.get()?))));
        found.into_iter().for_each(|(level, old)| siblings[level as usize - 1] = Hash(*old));
        if lacking != 0 {
            self.fill_gap(cell, lacking.trailing_zeros()..lacking.ilog2() + 1, &mut siblings)?;
        }
        Ok((siblings, head))
    }

    /// Hashes the siblings at the levels of a `gap` from the level below it, or else cuts them off there.
    fn fill_gap(&self, cell: u32, gap: Range<u32>, siblings: &mut Vec<Hash>) -> Result<(), Error> {
        let above = |level: u32| cell >> (self.grid.levels - level);
        let count = 2 << gap.len();
        let nodes = (0..count).map(|place| above(gap.start - 1) * count + place);
        let mut row = Vec::from_iter(nodes.clone().map(|node| self.start.tree.hash(gap.end, node)));
        let (state, place) = self.now()?;
        let (undos, levels) = self.undos(&state, place);
        let is_kept = gap.end <= levels && lacking(&undos) >> gap.end & 1 == 0;
        if is_kept {
            put_back(&undos, gap.end, nodes, &mut row);
        }
        // Beside an empty node a lone leaf is lifted, and no hash says whether it is one.
        if !is_kept || row.contains(&EMPTY) {
            siblings.truncate(gap.start as usize - 1);
            return Ok(());
        }
        for level in gap.rev() {
            let mut parents = vec![EMPTY; row.len() / 2];
            self.lanes.inner_nodes(row.as_chunks().0, &mut parents);
            row = parents;
            siblings[level as usize - 1] = Hash(row[(above(level) ^ 1) as usize % row.len()]);
        }
        Ok(())
    }

    /// The hashes of some nodes of each level, from level 1 to the cells. It is refused if a later
    /// batch has not kept them all.
    pub fn rows(
        &self,
        nodes: impl Iterator<Item = Range<u32>> + Clone,
    ) -> Result<Vec<Vec<Digest>>, Error> {
        let read = |(level, nodes): (u32, Range<u32>)| {
            Vec::from_iter(nodes.map(|node| self.start.tree.hash(level, node)))
        };
        let mut rows = Vec::from_iter((1..).zip(nodes.clone()).map(read));
        let (state, place) = self.now()?;
        let (undos, levels) = self.undos(&state, place);
        if levels < self.grid.levels {
            return Err(self.gone(&state));
        }
        for ((level, nodes), row) in (1..).zip(nodes).zip(&mut rows) {
            put_back(&undos, level, nodes, row);
        }
        Ok(rows)
    }

    /// The heads of `cells`, which may be those of a later version.
    pub fn heads(&self, cells: Range<u32>) -> Vec<Head> {
        cells.map(|cell| self.start.tree.head(cell)).collect()
    }

    /// The buckets of `cells`, from their heads in this version or a later one.
    pub fn fetch(&self, cells: Range<u32>, heads: &[Head]) -> Result<Fetched<R>, Error> {
        let (cells, (state, _)) = (Vec::from_iter(cells), self.now()?);
        if cells.len() > 1 {
            let mut ahead = Prefetcher::default();
            heads.iter().for_each(|head| state.overlay.prefetch(head.newest_change(), &mut ahead));
            ahead.flush();
        }
        Ok(fetch(self.lanes, &state, (self.changes, self.overflow), &cells, heads)?)
    }

    /// For each of `cells`: its head in this version or a later one, and its hash if no step since has
    /// changed it.
    pub fn unchanged(&self, cells: Range<u32>) -> Result<Vec<(Head, Option<Digest>)>, Error> {
        let (tree, bottom) = (&self.start.tree, self.grid.levels);
        let hashes = Vec::from_iter(cells.clone().map(|cell| tree.hash(bottom, cell)));
        // A step that overwrote one of those is staged in this state, or its head shows from here on.
        let (state, _) = self.now()?;
        // A cold file gives all the cells in one read, and scattered ones in many.
        let is_warm = state.segment.is_in_memory();
        let keep = |(head, hash): (Head, Digest)| {
            (head, Some(hash).filter(|_| is_warm && head.newest_change() <= self.changes))
        };
        let mut found = Vec::from_iter(self.heads(cells.clone()).into_iter().zip(hashes).map(keep));
        for staged in state.staged.iter_from(0).map(|undo| undo.nodes()) {
            let later = &staged[staged.partition_point(|&cell| cell < cells.start)..];
            for cell in later.iter().take_while(|&&cell| cell < cells.end) {
                found[(cell - cells.start) as usize].1 = None;
            }
        }
        Ok(found)
    }

    /// [`Self::fetch`], for rising cells that do not lie together.
    pub fn fetch_scattered(&self, cells: &[u32], heads: &[Head]) -> Result<Fetched<R>, Error> {
        let (state, _) = self.now()?;
        let mut ahead = Prefetcher::default();
        state.prefetch_buckets(cells, &mut ahead);
        ahead.flush();
        Ok(fetch(self.lanes, &state, (self.changes, self.overflow), cells, heads)?)
    }

    /// All the entries of `cells`, overflowed or not.
    pub fn entries(&self, cells: Range<u32>) -> Result<Entries<R>, Error> {
        self.entries_from(cells.clone(), &self.heads(cells))
    }

    pub fn entries_from(&self, cells: Range<u32>, heads: &[Head]) -> Result<Entries<R>, Error> {
        let fetched = self.fetch(cells.clone(), heads)?;
        let mut entries = Entries::with_capacity(fetched.entries.len());
        for (cell, found) in cells.zip(&fetched.buckets) {
            entries.extend(&fetched.entries, found.entries.clone());
            if let Some(subtrie) = self.overflow.in_cell(self.grid, cell) {
                let first = entries.len();
                subtrie.records(&mut entries.records);
                entries.paths.extend(R::paths(self.lanes, &entries.records[first..]));
            }
        }
        Ok(entries)
    }

    /// The level whose nodes a scan takes one at a time.
    pub fn stretch_level(&self) -> u32 {
        let size = self.subtree.count.max(1 << self.grid.levels);
        size.div_ceil(STRETCH).next_power_of_two().ilog2().min(self.grid.levels - 1)
    }

    /// The level and node that a scan takes at `path`, and where it goes on.
    pub fn stretch_at(&self, path: &Path) -> (u32, u32, Option<Path>) {
        let level = self.stretch_level();
        let node = self.grid.cell_of(path) >> (self.grid.levels - level);
        (level, node, (node + 1 < 1 << level).then(|| self.grid.prefix(level, node + 1).start))
    }
}
