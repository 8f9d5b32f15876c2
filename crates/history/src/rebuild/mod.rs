//! The entries of a past batch, slice by slice, each checked against the batch's header.
//!
//! For each slice: find the newest *base* (`base.rs`), net the deltas since then (`changes.rs`), and
//! merge the two in path order while hashing (`merge.rs`). No source is believed. If the hash or the
//! count is not the signed one, the next base is tried.
//!
//! A slice costs one read of its base, and one of its part of every delta since. Other slices are not
//! read, except that small neighbours share a pass over the deltas.

mod base;
mod changes;
mod merge;
mod sink;
mod task;

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rootbook_feed::FeedError;
use rootbook_io::Lane;
use rootbook_protocol::{AssetList, BatchNumber, OpenRecord, Published, Record};
use tokio::time::{sleep, timeout};

use self::base::{Base, Reading};
pub(crate) use self::base::{STRETCH_RECORDS, Stored, decode_records, live_segments};
use self::changes::{Changes, range_of};
use self::merge::{Merge, MergeError};
pub use self::sink::{Entry, Sink};
use self::task::in_a_task;
use crate::catalog::Catalogs;
use crate::pins::time_for;
use crate::{Front, Past, PastError};

/// Slices share a pass over the deltas until they hold this many entries. Their changes are what a
/// rebuild keeps in memory, at under 200 bytes each.
const GROUP_ENTRIES: u64 = 4_000_000;
/// In a large ledger each slice is a group, and one download does not fill a link.
const GROUPS_DOWNLOADED_AT_ONCE: usize = 4;
const GROUPS_PLANNED_AT_ONCE: usize = 2;
const STREAMS_OF_A_GROUP: u64 = 4;
/// A piece that fails is asked for again from another source.
const SNAPSHOT_ATTEMPTS: usize = 2;
/// The ledger's nodes fold at their own pace, and a relay asks them in turn for all its callers. So
/// after a piece that is too late, one of the next may do.
const ASKS_FOR_AN_EARLIER_PIECE: usize = 10;
/// With a base this near, the ledger's nodes are not troubled for a piece, which is about as old.
const NEAR_BATCHES: u64 = 1_000;
/// How long to wait for a piece that would only shorten the replay.
const SHORTCUT_PATIENCE: Duration = Duration::from_secs(5);

/// One past batch, ready to have its slices rebuilt. Cheap to clone.
#[derive(Clone)]
pub struct Rebuild {
    past: Past,
    front: Front,
    catalogs: Arc<Catalogs>,
    stored: Arc<[Arc<dyn Stored>]>,
    at_once: usize,
    bytes_per_s: Option<u64>,
    /// Whether a piece has been late, so that the other slices do without.
    is_ledger_silent: Arc<AtomicBool>,
}

/// How hard to look for a base.
#[derive(Clone, Copy, PartialEq)]
enum Search {
    StopAtANearBase,
    Everywhere,
}

/// One slice, and what to make it from.
struct Plan {
    slice: usize,
    /// The best first.
    bases: Vec<Base>,
    changes: Changes,
}

impl Past {
    /// Gets ready to rebuild a recent, pinned or archived batch.
    pub async fn rebuild(&self, batch: BatchNumber) -> Result<Rebuild, PastError> {
        let catalogs = self.catalogs().await;
        let front = self.front(batch, &catalogs).await?;
        Ok(Rebuild::new(self.clone(), front, catalogs, Vec::new()))
    }
}

impl Rebuild {
    pub(crate) fn new(
        past: Past,
        front: Front,
        catalogs: Catalogs,
        stored: Vec<Arc<dyn Stored>>,
    ) -> Self {
        let at_once = past.workers.compute_threads().min(8);
        Self {
            past,
            front,
            catalogs: catalogs.into(),
            stored: stored.into(),
            at_once,
            bytes_per_s: None,
            is_ledger_silent: Arc::default(),
        }
    }

    pub(crate) fn paced(self, bytes_per_s: u64) -> Self {
        Self { bytes_per_s: Some(bytes_per_s), ..self }
    }

    pub fn published(&self) -> &Arc<Published> {
        &self.front.published
    }

    pub fn assets(&self) -> &Arc<AssetList> {
        &self.front.assets
    }

    /// One slice, in memory.
    pub async fn entries(&self, slice: usize) -> Result<Vec<Entry>, PastError> {
        let mut rebuilt = self.slices(vec![slice], |_| Vec::new());
        Ok(rebuilt.next().await.expect("there is a result for each slice")?.1)
    }

    /// Each of `slices`, which rise, in a sink of its own. `start` is called again for a slice
    /// whose base turns out to be bad.
    pub fn slices<S: Sink>(
        &self,
        slices: Vec<usize>,
        start: impl Fn(usize) -> S + Clone + Send + Sync + 'static,
    ) -> BoxStream<'static, Result<(usize, S), PastError>> {
        let groups = self.groups(slices);
        let in_a_group = groups.first().map_or(1, Vec::len);
        let planned_at_once = (self.at_once / in_a_group).clamp(1, GROUPS_PLANNED_AT_ONCE);
        let at_once = self.at_once.min(GROUPS_DOWNLOADED_AT_ONCE * in_a_group);
        let (planner, worker, catalogs) = (self.clone(), self.clone(), self.catalogs.clone());
        let feed = self.past.feed.clone();
        stream::iter(groups)
            .map(move |group| in_a_task(planner.clone().plan(group)))
            .buffered(planned_at_once)
            .map_ok(|plans| stream::iter(plans).map(Ok::<_, PastError>))
            .try_flatten()
            .map_ok(move |plan| in_a_task(worker.clone().rebuild_slice(plan, start.clone())))
            .try_buffered(at_once)
            .map_err(move |error| catalogs.qualify(error, &feed))
            .boxed()
    }

    fn batch(&self) -> BatchNumber {
        self.published().batch()
    }

    fn groups(&self, slices: Vec<usize>) -> Vec<Vec<usize>> {
        let entries = |first: usize, last: usize| -> u64 {
            self.published().table[first..=last].iter().map(|slice| slice.subtree.count).sum()
        };
        let mut groups = Vec::<Vec<usize>>::new();
        for slice in slices {
            match groups.last_mut() {
                Some(group) if entries(group[0], slice) <= GROUP_ENTRIES => group.push(slice),
                _ => groups.push(vec![slice]),
            }
        }
        groups
    }

    async fn plan(self, group: Vec<usize>) -> Result<Vec<Plan>, PastError> {
        match self.plan_from(&group, Search::StopAtANearBase).await {
            // The archive has a gap after that base, which a snapshot piece may be past.
            Err(PastError::Gone { .. }) => self.plan_from(&group, Search::Everywhere).await,
            planned => planned,
        }
    }

    async fn plan_from(&self, group: &[usize], search: Search) -> Result<Vec<Plan>, PastError> {
        let range = range_of(group[0], group[group.len() - 1]);
        let found = stream::iter(group.to_vec()).map(|slice| self.bases(slice, search));
        let bases: Vec<_> = found.buffered(self.at_once).try_collect().await?;
        let after = bases.iter().map(|bases| bases[0].batch()).min().expect("it has a slice");
        // A paced rebuild is in no hurry.
        let streams = if self.bytes_per_s.is_some() { 1 } else { STREAMS_OF_A_GROUP };
        let changes = changes::fetch(&self.past, range, after, self.batch(), streams).await?;
        let plan =
            |(slice, bases)| Plan { slice, bases, changes: changes[slice - range.first()].clone() };
        Ok(group.iter().copied().zip(bases).map(plan).collect())
    }

    /// At least one. The newest comes first, since it leaves the least to replay.
    async fn bases(&self, slice: usize, search: Search) -> Result<Vec<Base>, PastError> {
        let stored = self.stored.iter().filter(|stored| stored.slice() == slice);
        let mut bases: Vec<_> = stored.cloned().map(Base::Stored).collect();
        for (server, catalog) in self.catalogs.iter() {
            let pins = catalog.pins.iter().filter(|pin| pin.holds(slice));
            bases.extend(pins.map(|pin| Base::Pinned { server: server.clone(), batch: pin.batch }));
        }
        bases.retain(|base| base.batch() <= self.batch());
        if search == Search::Everywhere || bases.is_empty() {
            match self.snapshots(slice).await {
                Ok(snapshots) => bases.extend(snapshots),
                Err(error) if bases.is_empty() => return Err(error),
                Err(_) => {}
            }
        } else if !self.is_ledger_silent.load(Relaxed)
            && !self.is_near(bases.iter().map(Base::batch).max()).await
        {
            match timeout(SHORTCUT_PATIENCE, self.snapshots(slice)).await {
                Ok(snapshots) => bases.extend(snapshots.unwrap_or_default()),
                Err(_) => self.is_ledger_silent.store(true, Relaxed),
            }
        }
        bases.sort_by_key(|base| Reverse(base.batch()));
        let none = PastError::NoBase { batch: self.batch(), slice };
        if bases.is_empty() { Err(none) } else { Ok(bases) }
    }

    /// An archive that is short of room keeps fewer than [`NEAR_BATCHES`] deltas.
    async fn is_near(&self, base: Option<BatchNumber>) -> bool {
        let Some(base) = base.filter(|&base| base + NEAR_BATCHES >= self.batch()) else {
            return false;
        };
        base == self.batch() || self.past.replays_from(base).await.unwrap_or(true)
    }

    /// The ledger's piece, if it has not moved past the batch.
    async fn snapshots(&self, slice: usize) -> Result<Vec<Base>, PastError> {
        let seen =
            self.open(&Base::Snapshot { attempt: 0, batch: BatchNumber::GENESIS }, slice).await;
        let seen = seen.map_err(|error| PastError::of(self.batch(), error))?;
        let attempts =
            |batch| (0..SNAPSHOT_ATTEMPTS).map(move |attempt| Base::Snapshot { attempt, batch });
        Ok(seen.map(|piece| piece.batch()).into_iter().flat_map(attempts).collect())
    }

    /// A copy that is no later than the batch, or `None` if they all are.
    async fn open(&self, base: &Base, slice: usize) -> Result<Option<Reading>, FeedError> {
        for _ in 0..ASKS_FOR_AN_EARLIER_PIECE {
            let reading = base.open(&self.past, slice).await?;
            if reading.batch() <= self.batch() {
                return Ok(Some(reading));
            }
        }
        Ok(None)
    }

    async fn rebuild_slice<S: Sink>(
        self,
        Plan { slice, bases, mut changes }: Plan,
        start: impl Fn(usize) -> S,
    ) -> Result<(usize, S), PastError> {
        let mut first_failure = None;
        for base in bases {
            match self.try_base(slice, &base, &mut changes, start(slice)).await {
                Ok(sink) => return Ok((slice, sink)),
                Err(error @ PastError::Unavailable(_)) => _ = first_failure.get_or_insert(error),
                // It names the last delta that was wanted, which may be an earlier batch's.
                Err(PastError::Gone { .. }) => {
                    first_failure.get_or_insert(PastError::Gone { batch: self.batch() });
                }
                Err(error) => return Err(error),
            }
        }
        Err(first_failure.expect("a plan has a base"))
    }

    async fn try_base<S: Sink>(
        &self,
        slice: usize,
        base: &Base,
        changes: &mut Changes,
        sink: S,
    ) -> Result<S, PastError> {
        let unusable = |cause: &dyn std::fmt::Display| {
            PastError::Unavailable(format!("cannot rebuild slice {slice}: {cause}"))
        };
        let open = || async {
            let opened = self.open(base, slice).await.map_err(|error| unusable(&error))?;
            let too_late = format!("every copy is later than batch {}", self.batch());
            opened.ok_or_else(|| unusable(&too_late))
        };
        let mut reading = open().await?;
        // A relay asks the ledger's nodes in turn, so each piece may be older than the last.
        while reading.batch() < changes.after {
            // A download that is left unread for this long would be cut off.
            let after = { reading }.batch();
            *changes = changes.extend_back(&self.past, slice, after).await?;
            reading = open().await?;
        }
        let from = reading.batch();
        let merge = Merge::new(&self.front, slice, changes.entries.clone(), sink);
        match self.merge_base(reading, merge).await.map_err(|error| unusable(&error))? {
            Ok(sink) => Ok(sink),
            Err(MergeError::Sink(error)) => Err(PastError::Sink(error)),
            Err(MergeError::Differs) => Err(unusable(&format_args!(
                "its copy at batch {from} does not lead to what the ledger signed"
            ))),
        }
    }

    /// The outer error is the base's.
    async fn merge_base<S: Sink>(
        &self,
        mut reading: Reading,
        mut merge: Merge<S>,
    ) -> io::Result<Result<S, MergeError>> {
        let workers = &self.past.workers;
        let mut next = reading.next(&self.past).await?;
        while let Some(records) = next {
            let bytes = (records.len() * OpenRecord::BYTES) as u64;
            let merging = workers.run(Lane::Compute, move || merge.push(&records));
            if let Some(bytes_per_s) = self.bytes_per_s {
                sleep(time_for(bytes, bytes_per_s)).await;
            }
            next = reading.next(&self.past).await?;
            merge = match merging.await {
                Ok(merge) => merge,
                Err(error) => return Ok(Err(error)),
            };
        }
        Ok(workers.run(Lane::Compute, move || merge.finish()).await)
    }
}
