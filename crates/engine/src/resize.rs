//! Giving a slice a deeper or shallower tree as its entries double or halve.
//!
//! The slice is opened again from its segment, and its changes are applied again, as after a
//! restart. The compactor does that in the background, a slice at a time. The writer then applies
//! the last few batches and takes the result for its own. Where it is little work, the writer does
//! it all.

use rootbook_hash::Hashable;
use rootbook_protocol::{AssetList, BatchNumber};

use crate::budget::Budget;
use crate::compaction::last_changes;
use crate::fetch::Entries;
use crate::state::{Resizing, Shared, State, Version};
use crate::{Damage, Error, Reader, Slice, load};

/// The writer resizes by itself if that rehashes no more records than this: a millisecond or two.
const LITTLE_WORK: u64 = 4096;
/// The compactor starts no further slice in a step that has rehashed this many.
const WORK_IN_A_STEP: u64 = 1 << 20;

impl<R: Hashable> Slice<R> {
    /// Moves towards a tree that fits the slice, before a step of so many `updates`.
    pub(crate) fn resize(&mut self, assets: &AssetList, updates: u64) -> Result<(), Error> {
        let mut count = self.subtree().count.max(updates);
        let levels = self.shared.state().tree.grid.levels;
        if self.budget.levels == levels && self.budget.suits(count) {
            return Ok(());
        }
        let shared = self.shared.clone();
        let Some(mut resizing) = shared.resizing.try_lock() else { return Ok(()) };
        let state = shared.state();
        // Every version since the segment's goes into a new tree, however few entries are left.
        let largest = self.largest_count(&state);
        self.budget = shared.store.budget::<R>(count);
        while self.budget.is_crowded(largest, self.budget.levels) {
            count = 2 * count.max(1);
            self.budget = shared.store.budget::<R>(count);
        }
        if let Some(budget) = shared.store.budget_with_levels::<R>(count, levels) {
            (self.budget, *resizing) = (budget, Resizing::No);
            return Ok(());
        }

        // Without a compactor the tree would fall so far behind that every cell became an overflow
        // cell.
        let is_urgent = self.budget.is_crowded(count, levels);
        let is_easy = work(&state, self.tip().version) <= LITTLE_WORK + 2 * updates;
        let mut resized = match std::mem::take(&mut *resizing) {
            Resizing::Built(built, budget) if has_same_segment(&built.state(), &state) => {
                Slice::new(built, budget)
            }
            _ if is_easy || is_urgent => reopen(&shared, &state, self.budget, assets)?,
            _ => {
                *resizing = Resizing::Wanted(self.budget, assets.clone());
                return Ok(());
            }
        };
        let mut done = resized.catch_up(&state, assets)?;
        for staged in &self.staged {
            resized.repeat(&state, done, staged.retained.version, assets)?;
            done = staged.retained.version.changes;
        }
        let new = State::clone(&resized.shared.state());
        shared.update(|state| *state = State { epoch: state.epoch + 1, ..new });
        *self = Slice { shared: shared.clone(), ..resized };
        Ok(())
    }

    /// The most entries in its segment or in any later version, staged ones included.
    fn largest_count(&self, state: &State<R>) -> u64 {
        let staged = self.staged.iter().map(|staged| &staged.retained.version);
        let versions = state.uncompacted.iter_from(0).chain(staged);
        versions.map(|version| version.subtree.count).fold(state.segment.piece.count(), u64::max)
    }

    /// Publishes every version that `other` has and it lacks. Returns `other`'s last change.
    fn catch_up(&mut self, other: &State<R>, assets: &AssetList) -> Result<u64, Error> {
        let mut done = other.segment.changes;
        for &version in other.uncompacted.iter_from(0) {
            if version.batch > self.batch() {
                self.repeat(other, done, version, assets)?;
                self.publish(version.batch)?;
            }
            done = version.changes;
        }
        Ok(done)
    }

    /// Stages a version of `other`, whose changes come `after` that number there.
    fn repeat(
        &mut self,
        other: &State<R>,
        after: u64,
        version: Version,
        assets: &AssetList,
    ) -> Result<(), Error> {
        let records = other.changes(after..version.changes)?;
        let Entries { paths, records } =
            last_changes(&R::paths(self.shared.store.lanes, &records), &records);
        if self.stage_records(version.batch, assets, &paths, &records)?.subtree != version.subtree {
            let cause = "a batch gives another hash the second time";
            return Err(Damage::in_memory(self.shared.prefix, cause).into());
        }
        Ok(())
    }
}

fn has_same_segment<R: Hashable>(one: &State<R>, other: &State<R>) -> bool {
    one.segment.piece.batch() == other.segment.piece.batch()
}

/// Roughly how many records it takes to rebuild a slice up to `version`.
fn work<R: Hashable>(state: &State<R>, version: Version) -> u64 {
    let changes = version.changes - state.segment.changes;
    state.segment.piece.count() + changes + state.uncompacted.len() as u64
}

fn reopen<R: Hashable>(
    shared: &Shared<R>,
    state: &State<R>,
    budget: Budget,
    assets: &AssetList,
) -> Result<Slice<R>, Error> {
    load::open(&shared.store, budget, state.segment.piece.clone(), assets, |_| {})
}

/// Builds some of the trees that writers have asked for.
pub fn step<R: Hashable>(slices: &[Reader<R>]) -> Result<(), (usize, Error)> {
    let mut done = 0;
    for Reader { shared } in slices {
        // Holding this keeps the writer from resizing, so the state's numbers keep their meaning.
        let mut resizing = shared.resizing.lock();
        let Resizing::Wanted(budget, assets) = &*resizing else { continue };
        let state = State::clone(&shared.state());
        done += work(&state, state.newest().version);
        let built = reopen(shared, &state, *budget, assets).map(|mut slice| {
            // By now the list may be too short, or be that of a batch that was undone. The writer
            // has the right one, goes on from where this stops, and so finds any real damage.
            let caught_up = slice.catch_up(&state, assets);
            let caught_up = caught_up.and_then(|_| slice.catch_up(&shared.state(), assets));
            if caught_up.is_err() {
                slice.discard_after(BatchNumber::GENESIS);
            }
            slice
        });
        *resizing = match built {
            Ok(slice) => Resizing::Built(slice.shared, slice.budget),
            // The writer will ask again, with the longer list.
            Err(Error::UnknownAsset { .. }) => Resizing::No,
            Err(error) => return Err((shared.slice, error)),
        };
        if done >= WORK_IN_A_STEP {
            break;
        }
    }
    Ok(())
}
