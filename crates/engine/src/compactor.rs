//! Rewriting segments in the background, so that the overlay and a restart's replay stay short.
//!
//! Slices take turns, oldest segment first, at an even pace. A *cycle* rewrites every slice once,
//! and takes `fold_cycle_batches` batches, or fewer if changes arrive fast. So a restart replays at
//! most about `fold_cycle_batches + retained_versions` deltas.
//!
//! A segment never passes the window's oldest version, so that a restart can prove all of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rootbook_hash::Hashable;
use rootbook_io::{Lane, Workers, reached};
use rootbook_protocol::BatchNumber;

use crate::compaction::Compaction;
use crate::segment::{Segment, Spare};
use crate::state::Shared;
use crate::{Backlog, Damage, Error, Reader, resize, spill};

/// A replay covers hundreds of batches in moments. Catching up on their age as fast would swamp the
/// disk just as the node rejoins, so only their changes, which take memory, count in full.
const MAX_BATCHES_IN_A_STEP: u64 = 8;

/// A step that has written this much starts no further slice, so that it stays short. Only between
/// steps can changes spill, or more threads be called in.
const BYTES_IN_A_STEP: u64 = 64 << 20;

/// What compaction [by time](Compactor::age) may spend: the time that a slice and a byte count for.
const TIME_FOR_A_SLICE: Duration = Duration::from_millis(250);
const BYTES_IN_A_SECOND: u64 = 1 << 20;
/// With this time for a batch, it never does more than a busy ledger would have it do.
const USUAL_BATCH_TIME: Duration = Duration::from_millis(500);

/// Enough that few blocks are read twice, few enough to stay in the cache.
const PARTS_AT_ONCE: u64 = 8;

/// What one call did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Compacted {
    /// Segments that were finished and made durable.
    pub segments: usize,
    pub bytes_written: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    Even,
    Full,
}

/// The segment that a compaction replaced, and its file if that can be written over.
struct Retired<R> {
    segment: Arc<Segment<R>>,
    spare: Option<Spare>,
}

/// Compacts the slices of one store. There is one for each store, on a background thread.
pub struct Compactor<R> {
    /// The newest batch and the changes published, at the last step.
    seen: Option<(BatchNumber, u64)>,
    /// The time that counts towards the next step.
    aged: Duration,
    /// The share of a cycle by which batches have brought more due than time would have.
    ahead_of_time: f64,
    /// How many slices' worth of rewriting is due.
    due: f64,
    under_way: Option<Compaction<R>>,
    /// Replaced segments. Freeing a large file is slow, so it must fall to this thread and not to
    /// whichever reader lets go last.
    replaced: Vec<Arc<Segment<R>>>,
    /// The files that the last compactions retired, by slice, for the next to write over. Each has
    /// the name of its slice's temporary file, so a compaction of that slice must take that one.
    spares: BTreeMap<usize, Spare>,
    is_stuck: bool,
}

impl<R> Default for Compactor<R> {
    fn default() -> Self {
        Self {
            seen: None,
            aged: Duration::ZERO,
            ahead_of_time: 0.0,
            due: 0.0,
            under_way: None,
            replaced: Vec::new(),
            spares: BTreeMap::new(),
            is_stuck: false,
        }
    }
}

impl<R: Hashable> Compactor<R> {
    /// Does the compaction that has come due since the last call. It also resizes trees, and spills
    /// changes that memory has no room for. Call it about once a batch.
    ///
    /// No segment goes past batch `limit`, or past its slice's oldest retained version. An error
    /// names its slice. After one the compaction under way is dropped, and a later call starts it
    /// again.
    pub fn step(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
    ) -> Result<Compacted, (usize, Error)> {
        self.accrue(slices);
        let compacted = self.work(slices, limit, Pace::Even);
        self.end_step(slices, compacted)
    }

    /// Has time bring compaction due as well, however few batches come. A restart then needs no
    /// delta from more than minutes before it, or seconds if the store is small.
    pub fn age(&mut self, elapsed: Duration) {
        self.aged += elapsed;
    }

    /// Whether changes were over their memory at the last step, and the disk took none of them.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// See [`Backlog::is_behind`].
    pub fn is_behind(slices: &[Reader<R>], limit: BatchNumber) -> bool {
        Backlog::of(slices, limit).is_some_and(|backlog| backlog.is_behind())
    }

    /// Whether the last step left more than a slice due, so that the next should not wait for a batch.
    pub fn is_in_arrears(&self) -> bool {
        self.due > 1.0
    }

    /// A step for a compactor that is [in arrears](Self::is_in_arrears), to be run in [`Lane::Upkeep`].
    /// Each whole slice that is due gets a thread, so the threads in use follow the rate of changes.
    pub fn keep_up(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
        workers: &(dyn Workers + 'static),
    ) -> Result<Compacted, (usize, Error)> {
        self.accrue(slices);
        let count = (self.due as usize).clamp(1, workers.upkeep_threads());
        let compacted = self.work_together(slices, limit, (workers, Lane::Upkeep), count);
        self.end_step(slices, compacted)
    }

    /// A step for a compactor that [is behind](Self::is_behind), to be run in [`Lane::UrgentUpkeep`].
    /// It compacts a whole slice on each of that lane's threads.
    pub fn catch_up(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
        workers: &(dyn Workers + 'static),
    ) -> Result<Compacted, (usize, Error)> {
        reached!("store: compaction catches up");
        self.accrue(slices);
        let count = workers.upkeep_threads();
        let compacted = self.work_together(slices, limit, (workers, Lane::UrgentUpkeep), count);
        self.end_step(slices, compacted)
    }

    fn end_step(
        &mut self,
        slices: &[Reader<R>],
        compacted: Result<Compacted, (usize, Error)>,
    ) -> Result<Compacted, (usize, Error)> {
        // What came meanwhile counts towards arrears.
        self.accrue(slices);
        // Work that errors held up must not all come due at once afterwards.
        let compacted = compacted.inspect_err(|_| self.due = self.due.min(1.0));
        let (resized, spilled) = (resize::step(slices), spill::step(slices));
        self.is_stuck = compacted.is_err() && spilled.is_err();
        resized.and(spilled).and(compacted)
    }

    /// Compacts every slice as far as it may go, at full speed, and keeps no spare file.
    pub fn compact_all(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
    ) -> Result<Compacted, (usize, Error)> {
        (self.under_way, self.due) = (None, slices.len() as f64);
        let compacted = self.work(slices, limit, Pace::Full)?;
        self.keep_spares(0).map(|()| compacted)
    }

    fn accrue(&mut self, slices: &[Reader<R>]) {
        let Some(first) = slices.first() else { return };
        let (mut batch, mut changes, mut entries) = (BatchNumber::GENESIS, 0, 0);
        for newest in slices.iter().map(|slice| slice.shared.state().newest().version) {
            batch = batch.max(newest.batch);
            changes += newest.changes;
            entries += newest.subtree.count;
        }
        let (last_batch, last_changes) =
            self.seen.replace((batch, changes)).unwrap_or((batch, changes));
        let (store, settings) = (&first.shared.store, &first.shared.store.settings);
        let cycle_changes =
            store.changes_in_a_cycle(store.budget::<R>(entries / slices.len() as u64));
        let share = f64::max(
            batch.saturating_since(last_batch).min(MAX_BATCHES_IN_A_STEP) as f64
                / settings.fold_cycle_batches.max(1) as f64,
            changes.saturating_sub(last_changes) as f64 / cycle_changes as f64,
        );
        let cheap_s = TIME_FOR_A_SLICE.as_secs_f64() * slices.len() as f64
            + (entries * R::BYTES as u64 / BYTES_IN_A_SECOND) as f64;
        let usual_s = USUAL_BATCH_TIME.as_secs_f64() * settings.fold_cycle_batches.max(1) as f64;
        let by_time = std::mem::take(&mut self.aged).as_secs_f64() / cheap_s.min(usual_s);
        // A batch pays for the steps until the next one too.
        let ahead = self.ahead_of_time + share - by_time;
        let most_ahead = MAX_BATCHES_IN_A_STEP as f64 * USUAL_BATCH_TIME.as_secs_f64() / usual_s;
        self.ahead_of_time = ahead.clamp(0.0, most_ahead);
        let share = share - ahead.min(0.0);
        self.due = (self.due + share * slices.len() as f64).min(slices.len() as f64);
    }

    fn work(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
        pace: Pace,
    ) -> Result<Compacted, (usize, Error)> {
        self.let_go(slices);
        let mut compacted = Compacted::default();
        while self.due > 0.0 {
            let Some(compaction) = self.next_compaction(slices, limit)? else {
                // Time with nothing to compact must not come due later, all at once.
                self.due = 0.0;
                self.keep_spares(0)?;
                break;
            };
            let slice = compaction.shared.slice;
            let Some(is_read) =
                self.advance(compaction, &mut compacted).map_err(|error| (slice, error))?
            else {
                continue;
            };
            // A batch or a proof will have let go of the spare file by the next step.
            if pace == Pace::Even && (is_read || compacted.bytes_written >= BYTES_IN_A_STEP) {
                break;
            }
        }
        if self.due <= 0.0 {
            self.keep_spares(usize::from(self.under_way.is_none()))?;
        }
        Ok(compacted)
    }

    /// Finishes up to `count` compactions, each on a thread of its own.
    fn work_together(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
        (workers, lane): (&(dyn Workers + 'static), Lane),
        count: usize,
    ) -> Result<Compacted, (usize, Error)> {
        self.let_go(slices);
        let mut chosen = oldest_first(slices, limit);
        // A disk with little room still takes one compaction at a time.
        let room = chosen.first().map_or(0, |first| {
            let free = first.store.disk.free_bytes().unwrap_or(0);
            let largest = chosen.iter().map(|it| it.state().newest().version.subtree.count).max();
            free / (2 * largest.unwrap_or(0) * R::BYTES as u64).max(1)
        });
        chosen.truncate(count.min(room.max(1) as usize));
        // A compaction under way is of the oldest, unless a repair has brought in an older one.
        self.under_way
            .take_if(|compaction| chosen.iter().all(|it| it.slice != compaction.shared.slice));
        let mut spares = Vec::from_iter(chosen.iter().map(|it| self.spares.remove(&it.slice)));
        let turns = chosen.into_iter().zip(&mut spares).map(|(shared, own_spare)| {
            let begun =
                self.under_way.take_if(|compaction| compaction.shared.slice == shared.slice);
            let spare = begun.is_none().then(|| own_spare.take().or_else(|| self.any_spare()));
            (shared, begun, spare.flatten())
        });
        let outcomes = workers.map_in(lane, turns, |(shared, begun, spare)| {
            let whole = || {
                let mut compaction =
                    begun.map_or_else(|| Compaction::start(&shared, limit, spare), Ok)?;
                let (share, bytes) = merge_share(&mut compaction, 1.0)?;
                Ok((share, bytes, install(compaction)?))
            };
            whole().map_err(|error| (shared.slice, error))
        });
        let (mut compacted, mut failure) = (Compacted::default(), None);
        for outcome in outcomes {
            match outcome {
                Ok((share, bytes, retired)) => {
                    self.due = (self.due - share).max(0.0);
                    compacted.bytes_written += bytes;
                    self.retire(retired, &mut compacted);
                }
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        failure.map_or(Ok(compacted), Err)
    }

    fn let_go(&mut self, slices: &[Reader<R>]) {
        // A slice that was opened afresh is another slice, though it has the same file.
        let is_held = |shared: &_| slices.iter().any(|slice| Arc::ptr_eq(&slice.shared, shared));
        self.under_way.take_if(|compaction| !is_held(&compaction.shared));
        self.close_unread();
    }

    fn close_unread(&mut self) {
        self.replaced.retain(|segment| Arc::strong_count(segment) > 1);
    }

    fn any_spare(&mut self) -> Option<Spare> {
        self.spares.pop_first().map(|(_, spare)| spare)
    }

    fn keep_spares(&mut self, count: usize) -> Result<(), (usize, Error)> {
        while self.spares.len() > count
            && let Some((slice, spare)) = self.spares.pop_first()
        {
            spare.remove().map_err(|error| (slice, error.into()))?;
        }
        Ok(())
    }

    /// The compaction under way, or else one of the slice with the oldest segment that can move
    /// forward.
    fn next_compaction(
        &mut self,
        slices: &[Reader<R>],
        limit: BatchNumber,
    ) -> Result<Option<Compaction<R>>, (usize, Error)> {
        if self.under_way.is_some() {
            return Ok(self.under_way.take());
        }
        let Some(shared) = oldest_first(slices, limit).into_iter().next() else { return Ok(None) };
        let spare = self.spares.remove(&shared.slice).or_else(|| self.any_spare());
        Compaction::start(&shared, limit, spare).map(Some).map_err(|error| (shared.slice, error))
    }

    /// Does as much of a compaction as is due. If that finishes it, says whether the segment that
    /// it replaced is still being read.
    fn advance(
        &mut self,
        mut compaction: Compaction<R>,
        compacted: &mut Compacted,
    ) -> Result<Option<bool>, Error> {
        let (share, bytes) = merge_share(&mut compaction, self.due)?;
        self.due -= share;
        compacted.bytes_written += bytes;
        if compaction.next_part < compaction.parts() {
            self.under_way = Some(compaction);
            return Ok(None);
        }
        Ok(Some(self.retire(install(compaction)?, compacted)))
    }

    /// Takes what a finished compaction left. Returns whether somebody is still reading it.
    fn retire(&mut self, retired: Option<Retired<R>>, compacted: &mut Compacted) -> bool {
        let Some(Retired { segment, spare }) = retired else {
            self.due += 1.0;
            return false;
        };
        compacted.segments += 1;
        self.spares.extend(spare.map(|spare| (segment.piece.slice(), spare)));
        let is_read = Arc::strong_count(&segment) > 1;
        self.replaced.push(segment);
        self.close_unread();
        is_read
    }
}

/// The slices whose segments can move forward.
fn oldest_first<R: Hashable>(slices: &[Reader<R>], limit: BatchNumber) -> Vec<Arc<Shared<R>>> {
    let movable = slices.iter().filter(|slice| slice.shared.state().compactable(limit).is_some());
    let mut movable = Vec::from_iter(movable.map(|slice| slice.shared.clone()));
    movable.sort_by_cached_key(|shared| shared.state().segment.piece.batch());
    movable
}

/// Merges about this `share` of a slice, or what is left of it. Returns the share and bytes merged.
fn merge_share<R: Hashable>(
    compaction: &mut Compaction<R>,
    share: f64,
) -> Result<(f64, u64), Error> {
    let (parts, mut bytes) = (compaction.parts(), 0);
    let now = compaction.next_part
        ..parts.min(compaction.next_part + (share * parts as f64).ceil() as u64);
    for first in now.clone().step_by(PARTS_AT_ONCE as usize) {
        bytes += compaction.merge(first..now.end.min(first + PARTS_AT_ONCE))?;
    }
    compaction.next_part = now.end;
    Ok(((now.end - now.start) as f64 / parts as f64, bytes))
}

/// Makes the new segment durable, then shows it to readers, unless the slice has been resized.
fn install<R: Hashable>(compaction: Compaction<R>) -> Result<Option<Retired<R>>, Error> {
    let Compaction { shared, base, target, writer, index, .. } = compaction;
    let _no_resize = shared.resizing.lock();
    if !Arc::ptr_eq(&shared.state().segment, &base) {
        return Ok(None);
    }
    let (piece, file) = writer.finish()?;
    if piece.count() != target.subtree.count {
        return Err(Damage::in_memory(shared.prefix, "the changes do not fit the segment").into());
    }
    // Random reads leave a cold file cached in small pages, which writing over it would keep,
    // at the cost of more reads. And its freed pages are taken again at once.
    let spare = if base.is_cold { file.install().map(|()| None) } else { file.swap_in() }?;
    if shared.store.keeping.is_some() {
        shared.store.drop_log(shared.slice);
    }
    let is_cold = shared.store.budget::<R>(piece.count()).is_cold;
    let segment = Arc::new(Segment::new(piece, index, target.changes, is_cold));
    shared.update(|state| {
        let later = state.uncompacted.iter_from(0).rev().take_while(|it| it.batch > target.batch);
        state.uncompacted.keep_last(later.count());
        state.overlay.forget_up_to(target.changes);
        state.segment = segment;
    });
    Ok(Some(Retired { segment: base, spare }))
}
