//! The one writer of a slice.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use rootbook_hash::Hashable;
use rootbook_protocol::{AssetList, BatchNumber, Hash, Path, Subtree};

use crate::budget::{Budget, SLOW_ENTRIES};
use crate::cache::{Flip, Note, Noted};
use crate::compaction::last_changes;
use crate::fetch::Entries;
use crate::prefix::Rising;
use crate::shared_queue::SharedQueue;
use crate::state::{Retained, Shared, State, Version};
use crate::step::{Updates, step};
use crate::tree::Tree;
use crate::undo::Undo;
use crate::{Applied, ApplyError, Change, Error, Reader, Store};

/// With this many entries under each node of a row, hardly ever is a lone leaf lifted above it.
const ROW_ENTRIES: u64 = 16;

/// A merged replay takes this many paths a step, which bounds its memory and what it asks of the
/// page cache.
const MERGED_STEP: usize = 8192;

/// However small its tree, a slice may keep this much for the saver.
const LEAST_UNSAVED_BYTES: usize = 256 << 10;

/// One slice's versions: the published ones, which readers see, and any staged on top of them.
pub struct Slice<R> {
    pub(crate) shared: Arc<Shared<R>>,
    /// Without its undo records.
    pub(crate) published: Retained<R>,
    pub(crate) staged: VecDeque<Staged<R>>,
    pub(crate) budget: Budget,
    /// So many versions stay in the window beyond those of the settings. The budget has no room for them.
    pub extra_versions: usize,
}

/// A version that is in the tree, but that no reader can ask for yet.
pub struct Staged<R> {
    /// As it will be published.
    pub retained: Retained<R>,
    steps: Vec<Arc<Undo>>,
    /// How many more bytes of old hashes it may keep once it is published.
    room: u64,
    gapped_level: u32,
    /// For the cache, unless it has no use for them.
    pub flips: Option<Vec<Flip>>,
}

impl<R> Staged<R> {
    /// Takes in the step that has just changed `tree`.
    pub fn add(&mut self, undo: Arc<Undo>, tree: &Tree) {
        self.flips.iter_mut().for_each(|flips| Flip::of_step(&undo, tree, flips));
        let Retained { undos, undo_levels, .. } = &mut self.retained;
        let kept = match self.room {
            0 => None,
            room if undo.bytes() <= room => Some(undo.clone()),
            room => undo.upper_part(room, self.gapped_level).map(Arc::new),
        };
        *undo_levels = kept.as_ref().map_or(0, |kept| kept.levels.min(*undo_levels));
        match kept {
            None => (*undos, self.room) = (Vec::new(), 0),
            Some(kept) => {
                self.room -= kept.bytes();
                undos.push(kept);
            }
        }
        self.steps.push(undo);
    }
}

/// What a slice takes, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// With the old hashes of the window.
    pub tree: u64,
    pub index: u64,
    pub disk: u64,
}

impl<R: Hashable> Slice<R> {
    pub(crate) fn new(shared: Arc<Shared<R>>, budget: Budget) -> Self {
        let published = Retained { undos: Vec::new(), ..shared.state().newest().clone() };
        Self { shared, published, staged: VecDeque::new(), budget, extra_versions: 0 }
    }

    pub(crate) fn of(store: &Store, state: State<R>, budget: Budget) -> Self {
        Self::new(Arc::new(Shared::new(store, state.segment.piece.slice(), state)), budget)
    }

    pub fn reader(&self) -> Reader<R> {
        Reader { shared: self.shared.clone() }
    }

    /// The newest batch, staged or published.
    pub fn batch(&self) -> BatchNumber {
        self.tip().version.batch
    }

    /// The subtree at [`Self::batch`].
    pub fn subtree(&self) -> Subtree {
        self.tip().version.subtree
    }

    pub fn published_batch(&self) -> BatchNumber {
        self.published.version.batch
    }

    pub(crate) fn tip(&self) -> &Retained<R> {
        self.staged.back().map_or(&self.published, |staged| &staged.retained)
    }

    /// Stages `batch` on top of the newest version. Every batch must be applied, even an empty one.
    ///
    /// `paths` rise strictly. For each in turn, `resolver` gets its index and the record there now,
    /// and gives the new record, which must have that path. `None` or a delete removes the entry.
    pub fn apply<E>(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        paths: &[Path],
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        self.apply_truncated(batch, assets, paths, &[], resolver)
    }

    /// As [`Self::apply`], but a path that is marked in `truncated` has only its first 64 bits, and
    /// means the entry that begins so. If none is found, or several begin so, `resolver` may get
    /// none.
    pub fn apply_truncated<E>(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        paths: &[Path],
        truncated: &[bool],
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        if batch.checked_sub(1) != Some(self.batch()) {
            return Err(Error::OutOfTurn { expected: self.batch() + 1, received: batch }.into());
        }
        self.prepare(assets, paths)?;
        self.stage(batch, assets, Updates { paths, truncated }, resolver)
    }

    /// Changes the newest staged version further, by the rules of [`Self::apply`]. It returns this
    /// step's changes alone. Panics unless a version is staged.
    pub fn amend<E>(
        &mut self,
        assets: &AssetList,
        paths: &[Path],
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        self.prepare(assets, paths)?;
        self.step(assets, Updates::exactly(paths), resolver)
    }

    pub(crate) fn amend_records(
        &mut self,
        assets: &AssetList,
        paths: &[Path],
        records: &[R],
    ) -> Result<Applied<R>, Error> {
        Rising::within(self.shared.prefix).check(paths)?;
        let stepped = self.step(assets, Updates::exactly(paths), setting(records));
        stepped.map_err(|ApplyError::Store(error)| error)
    }

    /// Asks the disk for what updates of these paths will read, without waiting. They may come in
    /// any order. It does nothing where the segment fits in memory.
    pub fn start_reading(&self, paths: &[Path]) {
        let state = self.shared.state();
        state.segment.start_reading(paths.iter().map(|path| state.tree.grid.cell_of(path)));
    }

    /// Stages a batch of new values, in path order. Those that change nothing are dropped.
    pub fn apply_records(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        records: &[R],
    ) -> Result<Applied<R>, Error> {
        let paths = R::paths(self.shared.store.lanes, records);
        self.apply(batch, assets, &paths, setting(records))
            .map_err(|ApplyError::Store(error)| error)
    }

    /// Stages a later `batch` at once, from the records of every delta up to it, oldest first.
    /// The versions in between never exist, and publishing it drops those before.
    ///
    /// `inspect` sees what changes, a part at a time. After an error none of it is staged.
    pub fn apply_merged(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        records: &[R],
        mut inspect: impl FnMut(&[Change<R>]),
    ) -> Result<(), Error> {
        let before = self.batch();
        if batch <= before {
            return Err(Error::OutOfTurn { expected: before + 1, received: batch });
        }
        let Entries { paths, records } =
            last_changes(&R::paths(self.shared.store.lanes, records), records);
        self.prepare(assets, &paths)?;
        self.stage_records(batch, assets, &[], &[])?;
        let mut later = paths.chunks(MERGED_STEP).skip(1);
        for (paths, records) in paths.chunks(MERGED_STEP).zip(records.chunks(MERGED_STEP)) {
            self.start_reading(later.next().unwrap_or_default());
            let stepped = self.amend_records(assets, paths, records);
            inspect(&stepped.inspect_err(|_| self.discard_after(before))?.changes);
        }
        Ok(())
    }

    fn prepare(&mut self, assets: &AssetList, paths: &[Path]) -> Result<(), Error> {
        Rising::within(self.shared.prefix).check(paths)?;
        self.resize(assets, paths.len() as u64)
    }

    pub(crate) fn stage_records(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        paths: &[Path],
        records: &[R],
    ) -> Result<Applied<R>, Error> {
        self.stage(batch, assets, Updates::exactly(paths), setting(records))
            .map_err(|ApplyError::Store(error)| error)
    }

    fn stage<E>(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        updates: Updates,
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        self.begin_version(batch);
        self.step(assets, updates, resolver).inspect_err(|_| drop(self.staged.pop_back()))
    }

    /// Stages `batch`, as yet with no change.
    pub(crate) fn begin_version(&mut self, batch: BatchNumber) -> &mut Staged<R> {
        self.copy_row();
        let (version, overflow) =
            (Version { batch, ..self.tip().version }, self.tip().overflow.clone());
        let retained =
            Retained { version, overflow, undos: Vec::new(), undo_levels: u32::MAX, row: None };
        // No version before a merged replay stays, so nothing will want its old hashes.
        let is_next = batch == self.batch() + 1;
        let room = if is_next { self.budget.undo_bytes } else { 0 };
        let is_cached = is_next && retained.overflow.is_empty() && self.shared.is_worth_caching();
        let flips = is_cached.then(Vec::new);
        let gapped_level = self.budget.quick_level;
        self.staged.push_back(Staged { retained, steps: Vec::new(), room, gapped_level, flips });
        self.staged.back_mut().expect("it has just been pushed")
    }

    fn step<E>(
        &mut self,
        assets: &AssetList,
        updates: Updates,
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        let staged = self.staged.back_mut().expect("only a staged version is amended");
        staged.retained.row = None;
        let (changes, replaced) = step(
            &self.shared,
            &mut staged.retained,
            self.budget.max_bucket,
            assets,
            updates,
            resolver,
        )?;
        replaced.into_iter().for_each(|replaced| staged.add(replaced, &self.shared.state().tree));
        Ok(Applied { subtree: self.subtree(), changes })
    }

    /// Undoes every staged version after `batch`. Published ones stay.
    pub fn discard_after(&mut self, batch: BatchNumber) {
        let (state, mut is_changed) = (self.shared.state(), false);
        while let Some(staged) = self.staged.pop_back_if(|it| it.retained.version.batch > batch) {
            staged.steps.iter().rev().for_each(|step| step.restore(&state.tree));
            is_changed |= !staged.steps.is_empty();
        }
        if is_changed {
            let undos = self.staged_undos();
            self.shared.update(|state| (state.staged, state.epoch) = (undos, state.epoch + 1));
        }
    }

    /// For the newest staged version, whose hashes the tree has now.
    fn copy_row(&mut self) {
        let wanted = self.shared.store.settings.row_depth.checked_sub(self.shared.prefix.depth);
        if let Some(wanted @ 1..) = wanted
            && let Some(Staged { retained, .. }) = self.staged.back_mut()
            && retained.row.is_none()
        {
            let tree = &self.shared.state().tree;
            let dense = (retained.version.subtree.count / ROW_ENTRIES).max(1).ilog2();
            let level = wanted.min(dense).min(tree.grid.levels);
            let hashes = (0..1 << level).map(|node| Hash(tree.hash(level, node)));
            retained.row = (level > 0).then(|| hashes.collect());
        }
    }

    fn staged_undos(&self) -> SharedQueue<Arc<Undo>> {
        self.staged.iter().flat_map(|it| &it.steps).cloned().collect()
    }

    /// Shows readers every staged version up to `batch`, and lets the oldest leave the window.
    /// It changes no node, so it takes microseconds.
    pub fn publish(&mut self, batch: BatchNumber) -> Result<(), Error> {
        if batch > self.batch() {
            return Err(Error::OutOfTurn { expected: self.batch() + 1, received: batch });
        }
        if batch == self.batch() {
            self.copy_row();
        }
        let due = self.staged.partition_point(|staged| staged.retained.version.batch <= batch);
        let due = Vec::from_iter(self.staged.drain(..due).map(|staged| staged.retained));
        let Some(Retained { version, overflow, .. }) = due.last() else { return Ok(()) };
        (self.published.version, self.published.overflow) = (*version, overflow.clone());
        let undos = self.staged_undos();
        let most = self.shared.store.settings.retained_versions + self.extra_versions;
        self.shared.update(|state| {
            for retained in due {
                let (version, before) = (retained.version, state.newest().version);
                let entries_to_hash = before.subtree.count.checked_shr(retained.undo_levels);
                if entries_to_hash.is_some_and(|entries| entries > SLOW_ENTRIES) {
                    state.slow_before = version.batch;
                }
                state.uncompacted.push(version);
                state.window.push(retained);
                state.window.keep_last(if version.batch == before.batch + 1 {
                    most.max(1)
                } else {
                    1
                });
            }
            state.staged = undos;
        });
        Ok(())
    }

    /// Publishes the oldest staged version, and lets the [`Saver`](crate::Saver) cache it with its `note`.
    /// Panics unless a version is staged.
    pub fn publish_noted(&mut self, note: impl Note) {
        let Staged { retained, flips, .. } = self.staged.front_mut().expect("a version is staged");
        let batch = retained.version.batch;
        let flips = flips.take().filter(|_| retained.overflow.is_empty());
        self.leave_for_saver(batch, flips, note);
        self.publish(batch).expect("it is staged");
    }

    /// The same for the version at which the slice was opened.
    pub fn note_published(&self, note: impl Note) {
        self.leave_for_saver(self.published_batch(), None, note);
    }

    fn leave_for_saver(&self, batch: BatchNumber, flips: Option<Vec<Flip>>, note: impl Note) {
        let tree = &self.shared.state().tree;
        // A saver that is further behind than this copies the cells afresh.
        let room = tree.bytes() as usize / 8 + LEAST_UNSAVED_BYTES;
        let room = if self.shared.is_worth_caching() { room } else { 0 };
        let noted = Noted { batch, note: Box::new(note), levels: tree.grid.levels, flips };
        self.shared.caching.unsaved.lock().push(noted, room);
    }

    pub fn usage(&self) -> Usage {
        let state = self.shared.state();
        let undos = state.window.iter_from(0).flat_map(|retained| &retained.undos);
        Usage {
            tree: state.tree.bytes() + undos.map(|undo| undo.bytes()).sum::<u64>(),
            index: state.segment.index.bytes(),
            disk: state.segment.piece.file_bytes(),
        }
    }
}

/// A resolver that sets each path to its record.
fn setting<R: Copy>(records: &[R]) -> impl Fn(usize, Option<&R>) -> Result<Option<R>, Infallible> {
    |index, _| Ok(Some(records[index]))
}
