//! The two ways of holding a slice, and going from one to the other.

use std::ops::ControlFlow;

use rootbook_hash::Hashable;
use rootbook_io::reached;
use rootbook_protocol::{AssetList, BatchNumber, Subtree};

use crate::compaction::last_changes;
use crate::log::{Run, Stored};
use crate::state::State;
use crate::{Damage, Error, Leaves, Loaded, Loader, Slice, Store, load};

#[expect(clippy::large_enum_variant, reason = "a node has a few dozen, and they stay in place")]
pub enum Engine<R> {
    Records(Slice<R>),
    Leaves(Box<Leaves<R>>),
}

/// Which engine a slice may be opened with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Best,
    Records,
}

impl Store {
    /// Whether the slice's segment is one that would be opened as leaves.
    pub fn prefers_leaves<R: Hashable>(&self, slice: usize) -> bool {
        self.keeping.is_some()
            && self.piece::<R>(slice).is_ok_and(|piece| {
                self.sample_amounts(&piece);
                self.leaf_levels::<R>(slice, piece.count()).is_some()
            })
    }
}

impl<R: Hashable> Loader<R> {
    /// [`Self::finish`] with either engine.
    pub fn finish_as(self, choice: Choice, assets: &AssetList) -> Result<Loaded<Engine<R>>, Error> {
        let (piece, file) = self.writer.finish()?;
        let (slice, ()) = Stored::of(&self.store, piece).build(choice, assets, |(), _| {})?;
        Ok(Loaded { slice, file })
    }
}

impl<R: Hashable> Stored<R> {
    /// Builds the slice at [`Self::batch`]. The caller then checks its subtree against that batch's
    /// header. `add` sees every record once, so that totals need no second pass.
    pub fn open<T: Default>(
        &self,
        choice: Choice,
        assets: &AssetList,
        add: impl Fn(&mut T, &[R]),
    ) -> Result<(Engine<R>, T), Error> {
        self.store.drop_cache(self.piece.slice());
        self.build(choice, assets, add)
    }

    fn build<T: Default>(
        &self,
        choice: Choice,
        assets: &AssetList,
        add: impl Fn(&mut T, &[R]),
    ) -> Result<(Engine<R>, T), Error> {
        let mut sum = T::default();
        if let Some(leaves) = self.as_leaves(choice, assets, |records| add(&mut sum, records))? {
            return Ok((leaves, sum));
        }
        let merged = match self.runs.is_empty() {
            true => None,
            // If the disk has no room for that, the log's changes are held in memory.
            false => {
                Some(self.merged()).filter(|it| !matches!(it, Err(Error::Io(_)))).transpose()?
            }
        };
        let stored = merged.as_ref().unwrap_or(self);
        let mut sum = T::default();
        if stored.runs.is_empty() {
            let slice = stored.open_segment(assets, |records| add(&mut sum, records))?;
            return Ok((Engine::Records(slice), sum));
        }
        stored.records(|records| {
            add(&mut sum, records);
            Ok(())
        })?;
        Ok((Engine::Records(stored.replayed(assets)?), sum))
    }

    /// `None` if it is not to be held so, or is too crowded.
    fn as_leaves(
        &self,
        choice: Choice,
        assets: &AssetList,
        inspect: impl FnMut(&[R]),
    ) -> Result<Option<Engine<R>>, Error> {
        let store = &self.store;
        store.sample_amounts(&self.piece);
        let keeping = store.keeping.as_ref().filter(|_| choice == Choice::Best);
        let levels = store.leaf_levels::<R>(self.slice(), self.count());
        let Some((keeping, levels)) = keeping.zip(levels) else { return Ok(None) };
        match Leaves::open(self, keeping, levels, assets, inspect) {
            Err(Error::Crowded) => {
                reached!("store: a slice is too crowded for leaves");
                Ok(None)
            }
            opened => Ok(Some(Engine::Leaves(Box::new(opened?)))),
        }
    }

    /// The slice with its records at [`Self::batch`], which can prove. It writes nothing, so the
    /// log's changes take their size in memory.
    pub fn replayed(&self, assets: &AssetList) -> Result<Slice<R>, Error> {
        let mut slice = self.open_segment(assets, |_| {})?;
        if self.runs.is_empty() {
            return Ok(slice);
        }
        slice.begin_version(self.batch());
        let _never_breaks = self.read_changes(|changes| {
            slice.amend_records(assets, &changes.paths, &changes.records)?;
            Ok(ControlFlow::Continue(()))
        })?;
        slice.publish(self.batch())?;
        Ok(slice)
    }

    fn open_segment(
        &self,
        assets: &AssetList,
        inspect: impl FnMut(&[R]),
    ) -> Result<Slice<R>, Error> {
        let budget = self.store.budget::<R>(self.piece.count().max(self.count()));
        load::open(&self.store, budget, self.piece.clone(), assets, inspect)
    }
}

impl<R: Hashable> Engine<R> {
    /// The newest batch, staged or published.
    pub fn batch(&self) -> BatchNumber {
        match self {
            Self::Records(slice) => slice.batch(),
            Self::Leaves(leaves) => leaves.batch(),
        }
    }

    /// The subtree at [`Self::batch`].
    pub fn subtree(&self) -> Subtree {
        match self {
            Self::Records(slice) => slice.subtree(),
            Self::Leaves(leaves) => leaves.subtree(),
        }
    }

    /// Undoes every staged version after `batch`. Published ones stay.
    pub fn discard_after(&mut self, batch: BatchNumber) {
        match self {
            Self::Records(slice) => slice.discard_after(batch),
            Self::Leaves(leaves) => leaves.discard_after(batch),
        }
    }

    /// If not, it has grown or shrunk, and should be [refitted](Self::refitted).
    pub fn suits_its_size(&self) -> bool {
        match self {
            Self::Records(Slice { shared, .. }) => {
                shared.store.may_stay::<R>(shared.slice, self.subtree().count, None)
            }
            Self::Leaves(leaves) => leaves.suits_its_size(),
        }
    }

    /// The same slice, as it would be opened now. Nothing may be staged, and no compaction or merge
    /// of it under way. After an error it is to be repaired.
    pub fn refitted(self, choice: Choice, assets: &AssetList) -> Result<Self, Error> {
        let subtree = self.subtree();
        let as_leaves = |stored: &Stored<R>| stored.as_leaves(choice, assets, |_| {});
        let (stored, refitted) = match self {
            Self::Records(old) => {
                let stored = old.stored()?;
                let Some(leaves) = as_leaves(&stored)? else { return Ok(Self::Records(old)) };
                stored.store.drop_cache(stored.slice());
                (stored, leaves)
            }
            Self::Leaves(old) => {
                let log = old.handle().log;
                // Memory may have no room for both.
                drop(old);
                let stored = log.newest();
                let refitted = match as_leaves(&stored)? {
                    Some(leaves) => leaves,
                    None => {
                        let _or_its_changes_are_held_in_memory = log.merge(BatchNumber::MAX);
                        Self::Records(log.newest().replayed(assets)?)
                    }
                };
                (stored, refitted)
            }
        };
        if refitted.subtree() != subtree {
            let cause = "its records give another hash";
            return Err(Damage::in_memory(stored.store.prefix(stored.slice()), cause).into());
        }
        Ok(refitted)
    }
}

impl<R: Hashable> Slice<R> {
    /// Its segment, with a run up to its oldest retained version and one for each after that.
    fn stored(&self) -> Result<Stored<R>, Error> {
        let store = &self.shared.store;
        let state = State::clone(&self.shared.state());
        let mut stored = Stored::of(store, state.segment.piece.clone());
        let mut done = state.segment.changes;
        let oldest = *state.retained().start();
        for version in state.uncompacted.iter_from(0).filter(|version| version.batch >= oldest) {
            let records = state.changes(std::mem::replace(&mut done, version.changes)..done)?;
            let last = last_changes(&R::paths(store.lanes, &records), &records);
            stored.runs.push(Run::of(version.batch, version.subtree.count, &last.records));
        }
        Ok(stored)
    }
}
