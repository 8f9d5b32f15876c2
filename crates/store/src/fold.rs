//! Rewriting segments in the background, so that the overlay and a restart's replay stay short.
//!
//! Slices take turns, oldest segment first, at an even pace. The pace is a share of one cycle over
//! all of them for each batch and for each change, whichever is more.
//! A segment never passes the window, so that a restart can prove all of it.

use std::sync::Arc;

use rootbook_lanes::Hashable;

use crate::merge::Fold;
use crate::segment::{Segment, Spare};
use crate::{Damage, Error, Reader, resize, spill};

/// A replay covers hundreds of batches in moments. Catching up on their age as fast would swamp the
/// disk just as the node rejoins, so only their changes, which take memory, count in full.
const MAX_BATCHES_IN_A_STEP: u64 = 8;

/// Enough that few blocks are read twice, few enough to stay in the cache.
const PARTS_AT_ONCE: u64 = 8;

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
    /// Does the folding that has come due since the last call. It also resizes trees, and spills
    /// changes that memory has no room for. Call it about once a batch.
    ///
    /// No segment goes past batch `limit`, or past its slice's oldest retained version. An error
    /// names its slice. After one the fold under way is dropped, and a later call starts it again.
    pub fn step(&mut self, slices: &[Reader<R>], limit: u64) -> Result<Folded, (usize, Error)> {
        self.accrue(slices);
        // Nor may a spell of errors end in a burst.
        let folded =
            self.work(slices, limit, Pace::Even).inspect_err(|_| self.due = self.due.min(1.0));
        let (resized, spilled) = (resize::step(slices), spill::step(slices));
        resized.and(spilled).and(folded)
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
        for newest in slices.iter().map(|slice| slice.shared.state().newest().version) {
            batch = batch.max(newest.batch);
            changes += newest.changes;
            entries += newest.subtree.count;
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
        // A batch that was leapt over has no version to write.
        let next = |slice: &Reader<R>| {
            let state = slice.shared.state();
            let can_move = state.unfolded.get(0)?.batch <= limit.min(*state.retained().start());
            Some((state.segment.piece.batch(), slice.shared.clone())).filter(|_| can_move)
        };
        let oldest = slices.iter().filter_map(next).min_by_key(|&(batch, _)| batch);
        let Some((_, shared)) = oldest else { return Ok(None) };
        let spare = self.spare.take().map(|(_, spare)| spare);
        Fold::start(&shared, limit, spare).map(Some).map_err(|error| (shared.slice, error))
    }

    /// Does as much of a fold as is due. If that finishes it, returns the segment that it replaced.
    fn advance(
        &mut self,
        mut fold: Fold<R>,
        folded: &mut Folded,
    ) -> Result<Option<Arc<Segment<R>>>, Error> {
        let parts = fold.parts();
        let affordable = (self.due * parts as f64).ceil() as u64;
        let now = fold.next_part..parts.min(fold.next_part + affordable);
        self.due -= (now.end - now.start) as f64 / parts as f64;
        for first in now.clone().step_by(PARTS_AT_ONCE as usize) {
            folded.bytes_written += fold.merge(first..now.end.min(first + PARTS_AT_ONCE))?;
        }
        fold.next_part = now.end;
        if now.end < parts {
            self.under_way = Some(fold);
            return Ok(None);
        }
        let old = fold.base.clone();
        let is_installed = self.finish(fold)?;
        folded.segments += usize::from(is_installed);
        Ok(is_installed.then_some(old))
    }

    /// Makes the new segment durable, then shows it to readers, unless the slice has been resized.
    fn finish(&mut self, fold: Fold<R>) -> Result<bool, Error> {
        let Fold { shared, base, target, draft, index, .. } = fold;
        let _no_resize = shared.resizing.lock();
        if !Arc::ptr_eq(&shared.state().segment, &base) {
            self.due += 1.0;
            return Ok(false);
        }
        let (piece, file) = draft.finish()?;
        if piece.count() != target.subtree.count {
            return Err(
                Damage::in_memory(shared.prefix, "the changes do not fit the segment").into()
            );
        }
        // Random reads leave a cold file cached in small pages, which writing over it would keep,
        // at the cost of more reads. And its freed pages are taken again at once.
        let spare = if base.is_cold { file.install().map(|()| None) } else { file.swap_in() }?;
        self.spare = spare.map(|spare| (shared.slice, spare));
        let is_cold = shared.store.budget::<R>(piece.count()).is_cold;
        let segment = Arc::new(Segment::new(piece, index, target.changes, is_cold));
        shared.update(|state| {
            let later = state.unfolded.iter_from(0).rev().take_while(|it| it.batch > target.batch);
            state.unfolded.keep_last(later.count());
            state.overlay.forget_up_to(target.changes);
            state.segment = segment;
        });
        Ok(true)
    }
}
