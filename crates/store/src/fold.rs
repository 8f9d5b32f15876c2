//! Rewriting segments in the background, so that the overlay and a restart's replay stay short.
//!
//! Slices take turns, oldest segment first, at an even pace. The pace is a share of one cycle over
//! all of them for each batch and for each change, whichever is more.
//!
//! The segment on disk never passes the window. A fold that must, to free memory, leaves a
//! [trail](crate::trail), and its segment waits until the window has reached it. Only one of a slice
//! waits at a time. The others serve the live tree, and never get a name.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rootbook_host::reached;
use rootbook_lanes::Hashable;
use rootbook_protocol::Path;

use crate::fetch::Entries;
use crate::overlay::Link;
use crate::prefix::{Rising, compare, leading_word};
use crate::segment::{BLOCK_RECORDS, Draft, Finished, Index, Label, Segment, Spare};
use crate::shared::{Shared, Window};
use crate::trail::Stretch;
use crate::tree::dangling;
use crate::{Damage, Error, Reader};

/// A replay covers hundreds of batches in moments. Catching up on their age as fast would swamp the
/// disk just as the node rejoins, so only their changes, which take memory, count in full.
const MAX_BATCHES_IN_A_STEP: u64 = 8;

/// What one call did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Folded {
    /// Segments that were finished and made durable.
    pub segments: usize,
    pub bytes_written: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    Even,
    Full,
}

/// Folds the slices of one store. There is one for each store, on a background thread.
pub struct Folder<R> {
    /// The newest batch and the changes published, at the last step.
    seen: Option<(u64, u64)>,
    /// How many slices' worth of rewriting is due.
    due: f64,
    under_way: Option<Fold<R>>,
    /// Replaced segments. Freeing a large file is slow, so it must fall to this thread and not to
    /// whichever reader lets go last.
    replaced: Vec<Arc<Segment<R>>>,
    /// The file that the last fold retired, with its slice, for the next to write over.
    spare: Option<(usize, Spare)>,
    waiting: Vec<Waiting<R>>,
}

/// A segment that is later than the oldest provable batch.
struct Waiting<R> {
    shared: Arc<Shared<R>>,
    batch: u64,
    file: Finished,
}

impl<R> Default for Folder<R> {
    fn default() -> Self {
        let (replaced, waiting) = Default::default();
        Self { seen: None, due: 0.0, under_way: None, replaced, spare: None, waiting }
    }
}

impl<R: Hashable> Folder<R> {
    /// Does the folding that has come due since the last call. Call it about once a batch.
    ///
    /// No segment goes past batch `limit`, or past its slice's oldest version in memory. An error
    /// names its slice. After one the fold under way is dropped, and a later call starts it again.
    pub fn step(&mut self, slices: &[Reader<R>], limit: u64) -> Result<Folded, (usize, Error)> {
        for Reader { shared } in slices {
            shared.nodes.slab.look_ahead();
            shared.overlay.slab.look_ahead();
        }
        self.accrue(slices);
        // Nor may a spell of errors end in a burst.
        self.work(slices, limit, Pace::Even).inspect_err(|_| self.due = self.due.min(1.0))
    }

    /// Folds every slice as far as it may go, at full speed, and keeps no spare file.
    pub fn fold_all(&mut self, slices: &[Reader<R>], limit: u64) -> Result<Folded, (usize, Error)> {
        (self.under_way, self.due) = (None, slices.len() as f64);
        let folded = self.work(slices, limit, Pace::Full)?;
        self.remove_spare().map(|()| folded)
    }

    fn accrue(&mut self, slices: &[Reader<R>]) {
        let Some(first) = slices.first() else { return };
        let (mut batch, mut changes, mut entries) = (0, 0, 0);
        for window in slices.iter().map(|slice| slice.shared.window.load()) {
            batch = batch.max(window.newest().batch);
            changes += window.changes;
            entries += window.newest().subtree.count;
        }
        let (last_batch, last_changes) =
            self.seen.replace((batch, changes)).unwrap_or((batch, changes));
        let (store, settings) = (&first.shared.store, &first.shared.store.settings);
        let cycle_changes = store.budget::<R>(entries / slices.len() as u64).changes_in_a_cycle;
        let share = f64::max(
            batch.saturating_sub(last_batch).min(MAX_BATCHES_IN_A_STEP) as f64
                / settings.fold_cycle_batches.max(1) as f64,
            changes.saturating_sub(last_changes) as f64 / cycle_changes as f64,
        );
        self.due = (self.due + share * slices.len() as f64).min(slices.len() as f64);
    }

    fn work(
        &mut self,
        slices: &[Reader<R>],
        limit: u64,
        pace: Pace,
    ) -> Result<Folded, (usize, Error)> {
        // A slice that was opened afresh is another slice, though it has the same file.
        let is_held = |shared: &_| slices.iter().any(|slice| Arc::ptr_eq(&slice.shared, shared));
        self.under_way.take_if(|fold| !is_held(&fold.shared));
        self.waiting.retain(|waiting| is_held(&waiting.shared));
        let mut folded = Folded::default();
        self.install_waiting()?;
        self.close_unread();
        while self.due > 0.0 {
            let Some(fold) = self.next_fold(slices, limit)? else {
                // Time with nothing to fold must not come due later, all at once.
                self.due = 0.0;
                self.remove_spare()?;
                break;
            };
            let slice = fold.shared.slice;
            let Some(old) = self.advance(fold, &mut folded).map_err(|error| (slice, error))? else {
                continue;
            };
            let is_read = Arc::strong_count(&old) > 1;
            self.replaced.push(old);
            self.close_unread();
            // A batch or a proof will have let go of the spare file by the next step.
            if is_read && pace == Pace::Even {
                break;
            }
        }
        Ok(folded)
    }

    fn install_waiting(&mut self) -> Result<(), (usize, Error)> {
        let is_reached = |it: &mut Waiting<R>| it.batch <= it.shared.window.load().oldest_provable;
        for Waiting { shared, batch, file } in self.waiting.extract_if(.., is_reached) {
            reached!("store: the window reaches a waiting segment");
            file.install().map_err(|error| (shared.slice, error.into()))?;
            shared.move_window(&mut shared.history.lock(), |window, _| {
                let mut window = window.clone();
                window.trail.retain(|stretch| stretch.base.batch() >= batch);
                window
            });
        }
        Ok(())
    }

    fn waiting_batch(&self, slice: usize) -> Option<u64> {
        self.waiting.iter().find(|it| it.shared.slice == slice).map(|it| it.batch)
    }

    fn close_unread(&mut self) {
        self.replaced.retain(|segment| Arc::strong_count(segment) > 1);
    }

    fn remove_spare(&mut self) -> Result<(), (usize, Error)> {
        let Some((slice, spare)) = self.spare.take() else { return Ok(()) };
        spare.remove().map_err(|error| (slice, error.into()))
    }

    /// The fold under way, or else one of the slice with the oldest segment that can move forward.
    fn next_fold(
        &mut self,
        slices: &[Reader<R>],
        limit: u64,
    ) -> Result<Option<Fold<R>>, (usize, Error)> {
        if self.under_way.is_some() {
            return Ok(self.under_way.take());
        }
        // A batch that was leapt over has no run, and no state to write.
        let target = |slice: &Reader<R>| {
            let latest = limit.min(*slice.retained().start());
            let runs = &slice.shared.history.lock().runs;
            let place = runs.partition_point(|run| run.batch <= latest).checked_sub(1);
            place.map_or(0, |place| runs[place].batch)
        };
        let folded_to = |slice: &Reader<R>| slice.shared.window.load().segment.piece.batch();
        let behind = slices.iter().filter(|slice| folded_to(slice) < target(slice));
        let Some(slice) = behind.min_by_key(|slice| folded_to(slice)) else { return Ok(None) };
        let spare = self.spare.take().map(|(_, spare)| spare);
        let waiting = self.waiting_batch(slice.slice());
        let fold = Fold::start(&slice.shared, target(slice), waiting, spare);
        fold.map(Some).map_err(|error| (slice.slice(), error))
    }

    /// Does as much of a fold as is due. If that finishes it, returns the segment that it replaced.
    fn advance(
        &mut self,
        mut fold: Fold<R>,
        folded: &mut Folded,
    ) -> Result<Option<Arc<Segment<R>>>, Error> {
        let blocks = fold.base.piece.count().div_ceil(BLOCK_RECORDS as u64).max(1);
        let affordable = (self.due * blocks as f64).ceil() as u64;
        let now = fold.next_block..blocks.min(fold.next_block + affordable);
        self.due -= (now.end - now.start) as f64 / blocks as f64;
        for block in now.clone() {
            folded.bytes_written += fold.merge_block(block, block + 1 == blocks)?;
        }
        fold.next_block = now.end;
        if now.end < blocks {
            self.under_way = Some(fold);
            return Ok(None);
        }
        let old = fold.base.clone();
        self.finish(fold)?;
        folded.segments += 1;
        Ok(Some(old))
    }

    /// Makes the new segment durable if the window has reached it, then shows it to readers.
    fn finish(&mut self, fold: Fold<R>) -> Result<(), Error> {
        if fold.rising.count() != fold.expected_count {
            return Err(fold.damaged_overlay().into());
        }
        let Fold { shared, base, draft, index, stretch, .. } = fold;
        let (piece, file) = draft.finish()?;
        let (slice, batch) = (shared.slice, piece.batch());
        if stretch.is_none() {
            self.waiting.retain(|waiting| waiting.shared.slice != slice);
            // Random reads leave a cold file cached in small pages, which writing over it would keep,
            // at the cost of more reads. And its freed pages are taken again at once.
            let spare = if base.is_cold { file.install().map(|()| None) } else { file.swap_in() }?;
            self.spare = spare.map(|spare| (slice, spare));
        } else if self.waiting_batch(slice).is_none() {
            reached!("store: a fold passes the window");
            self.waiting.push(Waiting { shared: shared.clone(), batch, file: file.set_aside()? });
        }
        let segment = Arc::new(Segment::new(&shared.store, piece, index));
        shared.move_window(&mut shared.history.lock(), |window, _| {
            assert!(Arc::ptr_eq(&window.segment, &base), "a store has one folder");
            let mut window = Window { segment, ..window.clone() };
            window.runs.retain(|run| run.batch > batch);
            let from = stretch.as_ref().map_or(0, |stretch| stretch.base.batch());
            window.trail.retain(|earlier| earlier.base.batch() < from);
            window.trail.extend(stretch.map(Arc::new));
            window
        });
        Ok(())
    }
}

/// One slice's segment and changes, part-way through being merged into its next segment.
struct Fold<R> {
    shared: Arc<Shared<R>>,
    base: Arc<Segment<R>>,
    next_block: u64,
    /// The last change to each path, in path order.
    changes: std::iter::Peekable<std::vec::IntoIter<(Path, R)>>,
    expected_count: u64,
    draft: Draft,
    index: Index,
    rising: Rising,
    /// If the fold passes the window: the end of the trail, with these changes on it.
    stretch: Option<Stretch<R>>,
}

impl<R: Hashable> Fold<R> {
    /// `waiting` is the batch of the slice's waiting segment.
    fn start(
        shared: &Arc<Shared<R>>,
        batch: u64,
        waiting: Option<u64>,
        spare: Option<Spare>,
    ) -> Result<Self, Error> {
        let base = shared.window.load().segment.clone();
        let unfolded = base.piece.batch() + 1..=batch;
        let history = shared.history.lock();
        let runs: Vec<_> =
            history.runs.iter().filter(|run| unfolded.contains(&run.batch)).cloned().collect();
        drop(history);

        let expected_count = runs.last().expect("every published batch has a run").count;
        // A fold that filled the disk would fail anyway, and could take the log down with it.
        let room = shared.store.disk.free_bytes()? + spare.as_ref().map_or(0, Spare::bytes);
        if room < 2 * expected_count * R::BYTES as u64 {
            return Err(Error::Io(ErrorKind::StorageFull.into()));
        }

        let mut stretch = Self::stretch(shared, batch, waiting)?;
        let mut records = Vec::with_capacity(runs.iter().map(|run| run.changes.len()).sum());
        for run in &runs {
            for &slot in &run.changes {
                let change = shared.overlay.read(Link { batch: run.batch, slot });
                records.push(change.ok_or_else(|| dangling(shared.prefix))?.0);
            }
            if let Some(stretch) = &mut stretch {
                stretch.push(run.batch, &records[records.len() - run.changes.len()..])?;
            }
        }

        let store = &shared.store;
        let label = Label { form: R::FORM, slicing: store.slicing, slice: shared.slice, batch };
        let capacity = store.budget::<R>(expected_count).capacity;
        Ok(Self {
            shared: shared.clone(),
            base,
            next_block: 0,
            changes: last_changes(&R::paths(store.lanes, &records), &records)
                .into_iter()
                .peekable(),
            expected_count,
            draft: Draft::over(&store.disk, label, spare)?,
            index: Index::new(shared.prefix.depth, expected_count, capacity),
            rising: Rising::within(shared.prefix),
            stretch,
        })
    }

    /// A segment that is on disk, or will be, begins a stretch. Any other is passed over.
    fn stretch(
        shared: &Shared<R>,
        batch: u64,
        waiting: Option<u64>,
    ) -> io::Result<Option<Stretch<R>>> {
        let window = shared.window.load_full();
        let live = &window.segment.piece;
        match window.trail.last() {
            _ if batch <= window.oldest_provable => Ok(None),
            Some(last) if waiting != Some(live.batch()) => Ok(Some(Stretch::clone(last))),
            _ => Stretch::new(&*shared.store.disk, live.clone()).map(Some),
        }
    }

    /// Writes one block of the old segment, with the changes up to its end. Returns their size.
    fn merge_block(&mut self, block: u64, is_last: bool) -> Result<u64, Error> {
        let records = self.base.piece.records(block * BLOCK_RECORDS as u64, BLOCK_RECORDS)?;
        let mut merged = Entries::with_capacity(2 * BLOCK_RECORDS);
        let mut keep = |(path, record): &(Path, R)| {
            if !record.is_delete() {
                merged.push(path, record);
            }
        };
        for old in R::paths(self.shared.store.lanes, &records).into_iter().zip(records) {
            let mut is_replaced = false;
            while let Some(change) = self.changes.next_if(|(path, _)| compare(path, &old.0).is_le())
            {
                is_replaced = change.0 == old.0;
                keep(&change);
            }
            if !is_replaced {
                keep(&old);
            }
        }
        if is_last {
            self.changes.by_ref().for_each(|change| keep(&change));
        }
        self.rising.check(&merged.paths).map_err(|_| self.damaged_overlay())?;
        self.index.extend(&merged.records, &merged.paths);
        self.draft.push(&merged.records)?;
        Ok((merged.len() * R::BYTES) as u64)
    }

    fn damaged_overlay(&self) -> Damage {
        Damage::in_memory(self.shared.prefix, "the changes do not fit the segment")
    }
}

/// Sorts changes, given oldest first, by path, and keeps the newest for each.
pub fn last_changes<R: Copy>(paths: &[Path], records: &[R]) -> Vec<(Path, R)> {
    let mut order: Vec<_> = paths.iter().map(leading_word).zip(0..).collect();
    order.sort_unstable_by(|&(left_word, left), &(right_word, right): &(u64, usize)| {
        left_word.cmp(&right_word).then_with(|| (&paths[left], right).cmp(&(&paths[right], left)))
    });
    order.dedup_by(|older, newer| older.0 == newer.0 && paths[older.1] == paths[newer.1]);
    order.into_iter().map(|(_, at)| (paths[at], records[at])).collect()
}
