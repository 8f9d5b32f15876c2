//! Rewriting segments in the background, so that the overlay and a restart's replay stay short.
//!
//! Slices take turns, oldest segment first, at an even pace. The pace is a share of one cycle over
//! all of them for each batch and for each change, whichever is more.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_lanes::Hashable;
use rootbook_protocol::Path;

use crate::fetch::Entries;
use crate::overlay::Link;
use crate::prefix::{Rising, compare, leading_word};
use crate::segment::{BLOCK_RECORDS, Draft, Index, Label, Segment, Spare};
use crate::shared::{Shared, Window};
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
}

impl<R> Default for Folder<R> {
    fn default() -> Self {
        Self { seen: None, due: 0.0, under_way: None, replaced: Vec::new(), spare: None }
    }
}

impl<R: Hashable> Folder<R> {
    /// Does the folding that has come due since the last call. Call it about once a batch.
    ///
    /// No segment goes past batch `limit`, or past its slice's oldest retained version. An error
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
        let is_held =
            |fold: &mut Fold<R>| slices.iter().any(|s| Arc::ptr_eq(&s.shared, &fold.shared));
        self.under_way.take_if(|fold| !is_held(fold));
        let mut folded = Folded::default();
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
        let behind = slices.iter().filter(|slice| slice.segment_batch() < target(slice));
        let Some(slice) = behind.min_by_key(|slice| slice.segment_batch()) else { return Ok(None) };
        let spare = self.spare.take().map(|(_, spare)| spare);
        let fold = Fold::start(&slice.shared, target(slice), spare);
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
        let slice = fold.shared.slice;
        let (old, spare) = fold.finish()?;
        self.spare = spare.map(|spare| (slice, spare));
        folded.segments += 1;
        Ok(Some(old))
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
}

impl<R: Hashable> Fold<R> {
    fn start(shared: &Arc<Shared<R>>, batch: u64, spare: Option<Spare>) -> Result<Self, Error> {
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

        let mut records = Vec::with_capacity(runs.iter().map(|run| run.changes.len()).sum());
        for run in &runs {
            for &slot in &run.changes {
                let change = shared.overlay.read(Link { batch: run.batch, slot });
                records.push(change.ok_or_else(|| dangling(shared.prefix))?.0);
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
        })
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

    /// Makes the new segment durable, then shows it to readers. Returns the old one and its file.
    fn finish(self) -> Result<(Arc<Segment<R>>, Option<Spare>), Error> {
        if self.rising.count() != self.expected_count {
            return Err(self.damaged_overlay().into());
        }
        let (piece, file) = self.draft.finish()?;
        // Random reads leave a cold file cached in small pages, which writing over it would keep,
        // at the cost of more reads. And its freed pages are taken again at once.
        let spare = if self.base.is_cold { file.install().map(|()| None) } else { file.swap_in() }?;
        let segment = Arc::new(Segment::new(&self.shared.store, piece, self.index));
        self.shared.move_window(&mut self.shared.history.lock(), |window, _| {
            assert!(Arc::ptr_eq(&window.segment, &self.base), "a store has one folder");
            let unfolded = window.runs.iter().filter(|run| run.batch > segment.piece.batch());
            let runs = unfolded.cloned().collect();
            Window { segment, versions: window.versions.clone(), runs, ..*window }
        });
        Ok((self.base, spare))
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
