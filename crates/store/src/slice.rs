//! The one writer of a slice.

mod retention;

use std::collections::VecDeque;
use std::sync::Arc;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Path, Subtree};

use self::retention::{Limits, Retention};
use crate::apply::{Staged, apply};
use crate::budget::VersionBytes;
use crate::fold::last_changes;
use crate::outline::edge_depth;
use crate::overlay::Overlay;
use crate::shared::{Shared, Version, Window};
use crate::slab::Slot;
use crate::{Applied, ApplyError, Error, Reader};

/// One slice's versions: the published ones, which readers see, and any staged on top of them.
pub struct Slice<R> {
    shared: Arc<Shared<R>>,
    published: Version,
    staged: VecDeque<Staged>,
    /// For each published batch, the nodes that only older versions use: in their outlines, and below.
    replaced_outlines: VecDeque<(u64, Vec<Slot>)>,
    replaced_details: VecDeque<(u64, Vec<Slot>)>,
    retention: Retention,
}

/// What a slice takes, in bytes. Memory that was freed is kept for reuse, and is counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub tree: u64,
    pub index: u64,
    pub disk: u64,
}

impl<R: Hashable> Slice<R> {
    pub(crate) fn new(shared: Shared<R>) -> Self {
        let published = shared.window.load().newest();
        let (staged, replaced_outlines, replaced_details) = Default::default();
        let retention = Retention::of_one_version();
        Self {
            shared: Arc::new(shared),
            published,
            staged,
            replaced_outlines,
            replaced_details,
            retention,
        }
    }

    pub fn reader(&self) -> Reader<R> {
        Reader { shared: self.shared.clone() }
    }

    /// The newest batch, staged or published.
    pub fn batch(&self) -> u64 {
        self.tip().batch
    }

    /// The subtree at [`Self::batch`].
    pub fn subtree(&self) -> Subtree {
        self.tip().subtree
    }

    pub fn published_batch(&self) -> u64 {
        self.published.batch
    }

    fn tip(&self) -> Version {
        self.staged.back().map_or(self.published, |staged| staged.version)
    }

    /// The deepest edge of any version, since each may share the nodes that a batch replaces.
    fn edge_depth(&self) -> u32 {
        let window = self.shared.window.load();
        let versions = window.versions.iter().chain(self.staged.iter().map(|it| &it.version));
        edge_depth(self.shared.prefix, versions.map(|it| it.subtree.count).max().unwrap_or(0))
    }

    /// Stages `batch` on top of the newest version. Every batch must be applied, even an empty one.
    ///
    /// `paths` rise strictly. For each in turn, `resolver` gets its index and the record there now,
    /// and gives the new record, which must have that path. `None` or a delete removes the entry.
    pub fn apply<E>(
        &mut self,
        batch: u64,
        assets: &AssetList,
        paths: &[Path],
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        let parent = self.tip();
        if batch.checked_sub(1) != Some(parent.batch) {
            return Err(Error::OutOfTurn { expected: parent.batch + 1, received: batch }.into());
        }
        let (staged, applied) =
            apply(&self.shared, parent, self.edge_depth(), assets, paths, resolver)?;
        self.staged.push_back(staged);
        Ok(applied)
    }

    /// Changes the newest staged version further, by the rules of [`Self::apply`]. It returns this
    /// step's changes alone. Panics unless a version is staged.
    pub fn amend<E>(
        &mut self,
        assets: &AssetList,
        paths: &[Path],
        resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<Applied<R>, ApplyError<E>> {
        let run = &self.staged.back().expect("only a staged version is amended").run;
        let batch = run.batch;
        let read = |&slot| self.shared.overlay.read(crate::overlay::Link { batch, slot });
        let mut records = Vec::from_iter(run.changes.iter().filter_map(read).map(|it| it.0));
        let step = self.apply(batch + 1, assets, paths, resolver)?;
        records.extend(step.changes.iter().map(|change| change.new));
        self.discard_after(batch - 1);
        self.leap(batch, assets, &records)?;
        Ok(step)
    }

    /// Stages a batch of new values, in path order. Those that change nothing are dropped.
    pub fn apply_records(
        &mut self,
        batch: u64,
        assets: &AssetList,
        records: &[R],
    ) -> Result<Applied<R>, Error> {
        let paths = R::paths(self.shared.store.lanes, records);
        let set =
            |index: usize, _: Option<&R>| Ok::<_, std::convert::Infallible>(Some(records[index]));
        self.apply(batch, assets, &paths, set).map_err(|ApplyError::Store(error)| error)
    }

    /// Stages a later `batch` in one step, from the records of every delta up to it, oldest first.
    /// The versions in between never exist, and publishing it drops those before.
    pub fn leap(
        &mut self,
        batch: u64,
        assets: &AssetList,
        records: &[R],
    ) -> Result<Applied<R>, Error> {
        if batch <= self.batch() {
            return Err(Error::OutOfTurn { expected: self.batch() + 1, received: batch });
        }
        let paths = R::paths(self.shared.store.lanes, records);
        let (paths, records): (Vec<_>, Vec<_>) = last_changes(&paths, records).into_iter().unzip();
        let set =
            |index: usize, _: Option<&R>| Ok::<_, std::convert::Infallible>(Some(records[index]));
        let parent = Version { batch: batch - 1, ..self.tip() };
        let applied = apply(&self.shared, parent, self.edge_depth(), assets, &paths, set);
        let (staged, applied) = applied.map_err(|ApplyError::Store(error)| error)?;
        self.staged.push_back(staged);
        Ok(applied)
    }

    /// Forgets every staged version after `batch`. Published ones stay.
    pub fn discard_after(&mut self, batch: u64) {
        while let Some(staged) = self.staged.pop_back_if(|staged| staged.version.batch > batch) {
            self.shared.nodes.slab.free(staged.new_nodes);
        }
    }

    /// Shows readers every staged version up to `batch`, and lets the oldest leave the window.
    ///
    /// Pruning is only the handing back of a few lists, so this takes microseconds.
    pub fn publish(&mut self, batch: u64) -> Result<(), Error> {
        if batch > self.batch() {
            return Err(Error::OutOfTurn { expected: self.batch() + 1, received: batch });
        }
        while let Some(staged) = self.staged.pop_front_if(|staged| staged.version.batch <= batch) {
            self.publish_one(staged);
        }
        Ok(())
    }

    fn publish_one(&mut self, Staged { version, run, replaced, .. }: Staged) {
        let records = (run.changes.len() + run.copies.len()) as u64;
        let is_leap = version.batch > self.published.batch + 1;
        if is_leap {
            self.retention = Retention::of_one_version();
        } else {
            let nodes = [&replaced.outline, &replaced.detail].map(|nodes| nodes.len() as u64);
            let bytes = VersionBytes::new(nodes, records, Overlay::<R>::CHANGE_BYTES);
            self.retention.add(bytes, self.limits(version));
        }
        self.published = version;
        self.replaced_outlines.push_back((version.batch, replaced.outline));
        self.replaced_details.push_back((version.batch, replaced.detail));

        let (older, older_in_full) = (self.retention.older(), self.retention.older_in_full());
        let oldest_in_full = version.batch - older_in_full as u64;
        let provable =
            if is_leap { 1 } else { self.shared.store.settings.retained_versions.max(1) };
        let mut history = self.shared.history.lock();
        let reach = self.shared.move_window(&mut history, |window, runs| {
            let kept = &window.versions[window.versions.len().saturating_sub(older)..];
            let recalled = window.segment.piece.batch() + 1..oldest_in_full;
            let runs = runs.iter().take_while(|_| older_in_full < older);
            Window {
                segment: window.segment.clone(),
                trail: window.trail.clone(),
                oldest_provable: window
                    .oldest_provable
                    .max(version.batch.saturating_sub(provable as u64 - 1)),
                versions: [kept, &[version]].concat(),
                oldest_in_full,
                runs: runs.filter(|run| recalled.contains(&run.batch)).cloned().collect(),
                changes: window.changes + records,
            }
        });
        history.runs.push_back(Arc::new(run));
        while history.runs.pop_front_if(|run| run.batch <= reach.segment).is_some() {}
        drop(history);

        let lists = [
            (&mut self.replaced_details, reach.oldest_in_full),
            (&mut self.replaced_outlines, reach.oldest_version),
        ];
        for (replaced, oldest_read) in lists {
            let is_unreachable = |(batch, _): &mut (u64, _)| *batch <= oldest_read;
            while let Some((_, nodes)) = replaced.pop_front_if(is_unreachable) {
                self.shared.nodes.slab.free(nodes);
            }
        }
    }

    fn limits(&self, version: Version) -> Limits {
        let store = &self.shared.store;
        let budget = store.budget::<R>(version.subtree.count);
        Limits {
            versions: store.settings.retained_versions,
            node_bytes: budget.most_node_bytes / store.slices_held,
            bytes: budget.most_window_bytes / store.slices_held,
        }
    }

    pub fn usage(&self) -> Usage {
        let window = self.shared.window.load();
        Usage {
            tree: self.shared.nodes.slab.peak_bytes(),
            index: window.segment.index.bytes(),
            disk: window.segment.piece.file_bytes(),
        }
    }
}
