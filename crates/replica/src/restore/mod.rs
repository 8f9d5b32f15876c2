//! The one way from whatever a node has to a checked tree at one batch.
//!
//! 1. Get each slice at *some* batch: from memory, else its cache, else its own segment, else a peer's
//!    piece. Check it against that batch's signed slice table.
//! 2. Replay from the oldest of those batches to the newest, or on to the goal. Each slice joins in
//!    once the replay reaches it. It is checked at every batch of the window, and before that only
//!    at the end of each [`merged`] replay.
//!
//! That is a restart, a join, a catch-up and a repair. The only writes are whole, checked segments,
//! so after a crash at any point the same procedure starts again, with more to start from.

mod cached;
mod goal;
mod kept_table;
mod loader;
mod merged;
mod piece;
mod sources;
mod unchecked;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_engine::Store;
use rootbook_feed::{DeltaCache, Failures, FeedClient, FeedError};
use rootbook_io::{Lane, Retry, reached};
use rootbook_protocol::{BatchNumber, Evidence, SignedHeader, SliceRange};
use tokio::time::{Instant, sleep, timeout};

use goal::AttemptError;
pub use goal::{Duty, Goal, RestoreError};
pub use kept_table::check_oldest_table;
use loader::SliceLoader;
use merged::Stride;
pub use piece::PieceReader;
use sources::{Deltas, contradiction};
pub use sources::{Download, SavedBatches, Sources};

use crate::batch_info::{BatchInfo, require_same};
use crate::refit::only_crowded;
use crate::replica::Layout;
use crate::slice::Slice;
use crate::totals::StoredRecord;
use crate::{Pinned, Replica, SEGMENTS_FOLDER};

/// How long a delta may take before the sources are taken to end before it.
const STOPGAP_AFTER: Duration = Duration::from_secs(1);

/// A segment that failed is tried again while its slice is not to be had, since the disk may only have
/// stumbled, and the peers' with it.
const REREAD_AFTER: Duration = Duration::from_secs(3);

const OUTDATED: &str =
    "no source gives the delta that its oldest slices need, so it fetches those anew";

/// One restore, over all its attempts.
struct Restore<'a, R> {
    replica: &'a mut Replica<R>,
    sources: &'a Sources<'a>,
    goal: &'a Goal,
    /// Receives progress messages for the operator.
    tell: &'a (dyn Fn(String) + Sync),
    /// Slices whose own segment has been tried and is of no use.
    without_segment: BTreeSet<usize>,
    /// Slices whose own segment the disk would not give.
    unread: Arc<Mutex<Failures<usize>>>,
    is_outdated: bool,
    /// A merged replay to this batch went wrong. Only a single batch can be judged, so it is taken
    /// in steps.
    failed_merge: BatchNumber,
    /// What the caches gave, while the tables to check it against are not to be had.
    unchecked: Option<unchecked::Unchecked<R>>,
}

impl<R: StoredRecord> Replica<R> {
    /// Discards what is staged, and brings every slice to one published batch: `at_least`, or the
    /// earliest later one that can be had. It starts a node, catches up, and repairs the slices
    /// that were reported as damaged. What it fetches, it appends to `archive`.
    ///
    /// It retries failing sources and disks for ever. It may be dropped at any point, and the
    /// replica is then of no use until another restore ends.
    pub async fn restore(
        &mut self,
        feed: &FeedClient,
        archive: Option<&DeltaCache>,
        at_least: BatchNumber,
    ) -> Result<Pinned<R>, RestoreError> {
        let goal = Goal::at_least(at_least);
        let sources = Sources::new(feed, archive, R::FORM).following(&self.download);
        let repaired = self.reach(&sources, &goal, &drop).await?;
        Ok(self.show_repaired(&repaired))
    }

    /// [`Self::restore`] for a node with no archive, to `anchor` or a batch that descends from it.
    pub async fn restore_from(
        &mut self,
        feed: &FeedClient,
        anchor: SignedHeader,
        tell: &(dyn Fn(String) + Sync),
    ) -> Result<Pinned<R>, RestoreError> {
        let goal = Goal { anchor: Some(anchor), ..Goal::at_least(anchor.header.batch) };
        let repaired = self.reach(&Sources::new(feed, None, R::FORM), &goal, tell).await?;
        self.host.metrics.start().end();
        Ok(self.show_repaired(&repaired))
    }

    /// A restore that readers do not see yet. Gives the damaged slices that it replaced.
    pub(crate) async fn reach(
        &mut self,
        sources: &Sources<'_>,
        goal: &Goal,
        tell: &(dyn Fn(String) + Sync),
    ) -> Result<BTreeSet<usize>, RestoreError> {
        self.discard_after(BatchNumber::GENESIS);
        let damaged = self.reader.damaged_slices();
        self.slices.retain(|slice, _| !damaged.contains(slice));
        let (without_segment, is_outdated) = (BTreeSet::new(), goal.is_outdated);
        Restore {
            replica: self,
            sources,
            goal,
            tell,
            without_segment,
            unread: Arc::default(),
            is_outdated,
            failed_merge: BatchNumber::GENESIS,
            unchecked: None,
        }
        .run()
        .await?;
        Ok(damaged)
    }

    pub(crate) fn show_repaired(&mut self, repaired: &BTreeSet<usize>) -> Pinned<R> {
        let pinned = self.show();
        // Only now: until the new view is up, readers go on finding the old damage.
        self.reader.forget_damage(repaired);
        pinned
    }
}

impl<R: StoredRecord> Restore<'_, R> {
    async fn run(mut self) -> Result<(), RestoreError> {
        let mut last_cause = None;
        let mut rereading = Retry::doubling(REREAD_AFTER, 20 * REREAD_AFTER);
        let mut reread_at = Instant::now() + rereading.next_pause();
        loop {
            match self.attempt().await {
                Ok(()) => return Ok(()),
                Err(AttemptError::Final(error)) => return Err(error),
                Err(AttemptError::Outdated) => {
                    if last_cause.replace(OUTDATED.into()).as_deref() != Some(OUTDATED) {
                        tracing::info!("{OUTDATED}");
                    }
                    self.is_outdated = true;
                }
                Err(AttemptError::Transient(cause)) => {
                    if last_cause.replace(cause.clone()).as_ref() != Some(&cause) {
                        tracing::info!(cause, "the restore is held up, and will try again");
                    }
                    (self.tell)(cause);
                }
            }
            sleep(self.replica.settings.retry()).await;
            if Instant::now() >= reread_at {
                self.without_segment.clear();
                reread_at = Instant::now() + rereading.next_pause();
            }
        }
    }

    async fn attempt(&mut self) -> Result<(), AttemptError> {
        let metrics = self.replica.host.metrics.clone();
        let layout = self.layout().await?;
        metrics.start().lap("waiting");
        self.open_caches(&layout).await?;
        let Layout { store, range } = layout;
        let workers = self.replica.host.workers.clone();
        let unread = self.unread.clone();
        let settings = self.replica.settings.clone();
        let loader = SliceLoader {
            workers,
            store,
            sources: self.sources,
            goal: self.goal,
            settings,
            unread,
        };

        let outdated = self.outdated_slices().await;
        self.hand_to_upkeep(&outdated).await;
        self.open_segments(&loader, range).await?;
        metrics.start().lap("hashing");
        reached!("replica: its own segments are open");

        self.fetch_pieces(&loader, range, outdated).await?;
        reached!("replica: it has every slice");

        let far_behind = self.far_behind();
        if !far_behind.is_empty() {
            self.hand_to_upkeep(&far_behind).await;
            self.fetch_pieces(&loader, range, far_behind).await?;
        }
        self.hand_to_upkeep(&BTreeMap::new()).await;
        metrics.start().lap("pieces");
        let replayed = self.replay().await;
        metrics.start().lap("replay");
        replayed
    }

    async fn layout(&mut self) -> Result<Layout, AttemptError> {
        if let Some(layout) = &self.replica.layout {
            return Ok(layout.clone());
        }
        let slicing = match self.goal.anchor {
            Some(anchor) => anchor.header.slicing,
            None => self.sources.some_header().await?.slicing,
        };
        let Replica { host, settings, layout, leaf_settings, .. } = &mut *self.replica;
        let range = settings.slices.unwrap_or(slicing.all());
        if !range.fits(slicing) {
            return Err(AttemptError::Final(RestoreError::Unfit {
                range,
                slices: slicing.count(),
            }));
        }
        let data = host.disk.clone();
        let folder = host.workers.run(Lane::Disk, move || data.folder(SEGMENTS_FOLDER)).await;
        let mut store = Store::new(
            folder.map_err(AttemptError::transient)?,
            slicing,
            range,
            settings.store.clone(),
        )
        .with_lanes(settings.lanes());
        if let Some(leaf_settings) = *leaf_settings {
            store = store.keeping_leaves(leaf_settings, &*host.entropy);
        }
        Ok(layout.insert(Layout { store, range }).clone())
    }

    /// The slices that replay cannot move on, each with the batch that it lacks.
    ///
    /// They are kept until a later piece is in hand, since a source may yet have the delta.
    async fn outdated_slices(&mut self) -> BTreeMap<usize, BatchNumber> {
        let mut outdated = BTreeMap::new();
        if !std::mem::take(&mut self.is_outdated) {
            return outdated;
        }
        let slices = self.replica.slices.values();
        let lacks: Vec<_> = slices.map(|slice| (slice.number(), slice.batch() + 1)).collect();
        let refused = lacks.iter().map(|(_, next)| *next).min();
        for (slice, next) in lacks {
            let is_gone = Some(next) == refused
                || matches!(self.sources.old_published(next).await, Err(FeedError::Gone));
            outdated.extend(is_gone.then_some((slice, next)));
        }
        outdated
    }

    /// The slices that are quicker fetched than replayed, each with its batch.
    fn far_behind(&self) -> BTreeMap<usize, BatchNumber> {
        let earliest =
            self.target().saturating_sub(self.replica.settings.longest_replay_batches.into());
        // Up to the goal it is a restart, however seldom its segments were written.
        let is_far = self.goal.may_skip() && earliest > self.goal.batch;
        let slices =
            self.replica.slices.values().filter(|slice| is_far && slice.batch() < earliest);
        slices.map(|slice| (slice.number(), slice.batch())).collect()
    }

    /// Hands the slices to the upkeep, but for those whose segments are about to be replaced.
    async fn hand_to_upkeep(&mut self, except: &BTreeMap<usize, BatchNumber>) {
        let slices = self.replica.slices.values();
        let maintained: Vec<_> =
            slices.filter(|slice| !except.contains_key(&slice.number())).collect();
        maintained.iter().for_each(|slice| self.replica.upkeep.learn_assets(&slice.info().assets));
        let readers = maintained.into_iter().map(Slice::handle).collect();
        self.replica.upkeep.maintain_only(readers).await;
    }

    fn missing(&self, range: SliceRange) -> Vec<usize> {
        range.slices().filter(|slice| !self.replica.slices.contains_key(slice)).collect()
    }

    async fn open_segments(
        &mut self,
        loader: &SliceLoader<'_>,
        range: SliceRange,
    ) -> Result<(), AttemptError> {
        let mut untried = self.missing(range);
        untried.retain(|slice| !self.without_segment.contains(slice));
        let mut stride = Stride::default();
        // Whatever else goes wrong here, the replay will meet too, and deal with.
        if let Err(FeedError::Contradiction(evidence)) =
            self.first_stride(loader, &untried, &mut stride).await
        {
            return Err(Box::new(evidence).into());
        }
        let reader = &self.replica.reader.clone();
        let open = |slice| {
            let merged = stride.by_slice.remove(&slice);
            let choice = self.replica.refits.choice(slice);
            async move { Ok((slice, loader.open(slice, choice, reader, merged).await?)) }
        };
        let at_once = loader.workers.compute_threads() + 1;
        gather(untried.into_iter().map(open).collect(), at_once, |(number, opened)| match opened {
            Some(slice) => self.take(slice, range),
            None => _ = self.without_segment.insert(number),
        })
        .await
    }

    /// Gathers the deltas that the segments of `slices` lack, as far as a merged replay may go.
    async fn first_stride(
        &self,
        loader: &SliceLoader<'_>,
        slices: &[usize],
        stride: &mut Stride,
    ) -> Result<(), FeedError> {
        let (end, room) = (self.merge_until(self.goal.batch), self.stride_bytes());
        let mut behind = loader.segment_batches::<R>(slices).await;
        behind.retain(|_, &mut batch| batch + 1 < end && room > 0);
        let (Some(&oldest), Some(range)) = (behind.values().min(), span(behind.keys().copied()))
        else {
            return Ok(());
        };
        let signed = self.sources.old_published(oldest).await?.signed;
        self.check_known_headers(signed).map_err(contradiction)?;
        self.sources.archive(oldest).await?;
        let mut deltas = self.sources.after(signed, range);
        for number in BatchNumber::each(oldest + 1..=end) {
            (self.tell)(format!("reading batch {number} of {end}"));
            let batch = deltas.next().await?;
            let info = self.admit(&batch).map_err(contradiction)?;
            stride.push(&batch, &info, behind.iter().map(|(&slice, &at)| (slice, at)));
            if stride.is_full(room) || deltas.must_be_applied() {
                break;
            }
        }
        Ok(())
    }

    /// `wanted` has the earliest batch that is of use for each slice.
    async fn fetch_pieces(
        &mut self,
        loader: &SliceLoader<'_>,
        range: SliceRange,
        mut wanted: BTreeMap<usize, BatchNumber>,
    ) -> Result<(), AttemptError> {
        wanted.extend(self.missing(range).into_iter().map(|slice| (slice, BatchNumber::GENESIS)));
        let (attempt, at_once) =
            (self.replica.failed_fetches, self.replica.settings.pieces_at_once.max(1));
        let refits = &self.replica.refits;
        let fetch = |(slice, from)| loader.fetch::<R>(slice, refits.choice(slice), from, attempt);
        let fetches = wanted.into_iter().map(fetch);
        let mut since = Instant::now();
        let outcome = gather(Vec::from_iter(fetches), at_once, |slice| {
            let took = std::mem::replace(&mut since, Instant::now()).elapsed();
            self.sources.download.iter().for_each(|it| it.note_piece(slice.batch(), took));
            self.take(slice, range)
        });
        let outcome = outcome.await;
        outcome.inspect_err(|_| self.replica.failed_fetches += 1)
    }

    fn take(&mut self, slice: Slice<R>, range: SliceRange) {
        self.without_segment.remove(&slice.number());
        self.unread.lock().retain(|other| *other != slice.number());
        reached!("replica: it takes a slice");
        if self.replica.slices.insert(slice.number(), slice).is_some() {
            // The view would keep the outdated trees alive beside the new, in twice the memory.
            self.replica.reader.show(None);
        }
        (self.tell)(format!(
            "has {} of {} slices",
            self.replica.slices.len(),
            range.slices().count()
        ));
    }

    fn oldest(&self) -> Arc<BatchInfo> {
        let oldest = self.replica.slices.values().min_by_key(|slice| slice.batch());
        oldest.expect("a range has at least one slice").info().clone()
    }

    fn target(&self) -> BatchNumber {
        self.replica.slices.values().map(Slice::batch).fold(self.goal.batch, BatchNumber::max)
    }

    async fn replay(&mut self) -> Result<(), AttemptError> {
        let (oldest, target) = (self.oldest(), self.target());
        if let Some(anchor) = self.goal.anchor.filter(|anchor| anchor.header.batch < oldest.batch())
        {
            self.sources.join(anchor, oldest.signed()).await?;
        }
        self.check_known_headers(oldest.signed())?;
        self.replica.remember(&oldest);
        // The next restart checks the oldest segment against this batch, perhaps with no peer up.
        self.sources.archive(oldest.batch()).await.map_err(AttemptError::lacking_delta)?;
        let segments = self.replica.slices.values().map(|slice| slice.handle().written_batch());
        if segments.min() == Some(oldest.batch()) {
            self.sources.keep_table(&oldest.published).await;
        }

        let behind = self.replica.slices.values().filter(|slice| slice.batch() < target);
        let Some(range) = span(behind.map(Slice::number)) else { return Ok(()) };
        let mut deltas = self.sources.after(oldest.signed(), range);
        let mut stride = Stride::default();
        for number in BatchNumber::each(oldest.batch() + 1..=target) {
            (self.tell)(format!("replaying batch {number} of {target}"));
            if deltas.must_be_applied() {
                self.apply_stride(std::mem::take(&mut stride)).await?;
                self.sources.flush().await;
                self.replica.reader.compaction().give_way().await;
            }
            self.replica.upkeep.room_for_runs(0).await;
            self.replica.reader.compaction().made_room().await;
            let batch = match self.next_or_stopgap(&mut deltas).await {
                Ok(batch) => batch,
                Err(error) => {
                    self.apply_stride(stride).await?;
                    return Err(AttemptError::lacking_delta(error));
                }
            };
            let room = self.stride_bytes();
            let must_land =
                number >= self.merge_until(target) || number <= self.failed_merge || room == 0;
            if must_land && stride.by_slice.is_empty() {
                self.replay_one(&batch).await?;
                continue;
            }
            let slices = self.replica.slices.values().map(|slice| (slice.number(), slice.batch()));
            stride.push(&batch, &self.admit(&batch)?, slices);
            if must_land || stride.is_full(room) {
                self.apply_stride(std::mem::take(&mut stride)).await?;
            }
        }
        Ok(())
    }

    async fn next_or_stopgap(
        &mut self,
        deltas: &mut Deltas<'_>,
    ) -> Result<rootbook_feed::Batch, FeedError> {
        let mut next = pin!(deltas.next());
        if let Ok(next) = timeout(STOPGAP_AFTER, &mut next).await {
            return next;
        }
        self.show_stopgap();
        next.await
    }

    fn show_stopgap(&mut self) {
        let oldest = self.oldest();
        if self.replica.reader.window().is_none_or(|shown| *shown.end() < oldest.batch())
            && self.goal.stopgaps.iter().any(|accepted| accepted.header == *oldest.header())
            && self.replica.slices.values().all(|slice| slice.batch() == oldest.batch())
        {
            tracing::info!(batch = oldest.batch().0, "the sources end before its last batch");
            self.replica.show();
        }
    }

    /// Where merging ends: at the first batch up to `target` that anyone may yet ask for, or
    /// sooner.
    fn merge_until(&self, target: BatchNumber) -> BatchNumber {
        let seen = self
            .sources
            .feed
            .newest_seen()
            .map_or(BatchNumber::GENESIS, |signed| signed.header.batch);
        let older = self.replica.settings.retained_versions() as u64 - 1;
        target.max(seen).saturating_sub(older).min(target).min(self.goal.merge_until)
    }

    fn stride_bytes(&self) -> u64 {
        let Replica { layout, settings, host, reader, .. } = &*self.replica;
        let uncompacted = layout.as_ref().map_or(0, |layout| layout.store.overlay_bytes());
        let leaves: u64 = self.replica.slices.values().map(Slice::leaf_bytes).sum();
        let ceiling = *reader.compaction().ceiling_bytes.lock();
        let held = ceiling.and(host.metrics.heap().process()).and_then(|it| it.held_bytes());
        let unused = ceiling.zip(held).map(|(ceiling, held)| ceiling.saturating_sub(held));
        let bytes =
            settings.stride_bytes(uncompacted + leaves, unused, host.workers.compute_threads());
        // Leaves hold a stride twice, as deltas and as runs. They read no disk, so a long one gains little.
        let has_only_leaves = leaves > 0 && self.replica.slices.values().all(Slice::has_leaves);
        if has_only_leaves { bytes.div_ceil(4) } else { bytes }
    }

    /// Brings the slices to the stride's last batch.
    async fn apply_stride(&mut self, Stride { by_slice, .. }: Stride) -> Result<(), AttemptError> {
        let Some(landing) = by_slice.values().next().map(|merged| merged.landing.clone()) else {
            return Ok(());
        };
        self.replica.upkeep.learn_assets(&landing.assets);
        let by_slice = Mutex::new(by_slice);
        let take = move |slice: &mut Slice<R>| {
            let merged = by_slice.lock().remove(&slice.number());
            merged.map_or(Ok(()), |merged| merged.take(slice))
        };
        if self.replica.stage_each(|_| true, take).await.is_err() {
            self.failed_merge = landing.batch();
            return Err(AttemptError::transient(
                "a merged replay did not give what the ledger signed",
            ));
        }
        self.replica.remember(&landing);
        Ok(())
    }

    fn admit(&self, batch: &rootbook_feed::Batch) -> Result<Arc<BatchInfo>, Box<Evidence>> {
        let info = BatchInfo::new(batch.published.clone(), batch.assets.clone())?;
        self.check_known_headers(info.signed()).map(|()| info)
    }

    async fn replay_one(&mut self, batch: &rootbook_feed::Batch) -> Result<(), AttemptError> {
        let info = self.admit(batch)?;
        while let Err(mismatches) = self.replica.replay(batch).await {
            if let Some(crowded) = only_crowded(&mismatches)
                && self.replica.refit(&crowded).await
            {
                continue;
            }
            self.replica.assign_fault(self.sources.feed, batch, &mismatches).await?;
            let damaged = mismatches.iter().map(|(slice, _)| *slice).collect();
            self.replica.slices.retain(|slice, _| !BTreeSet::contains(&damaged, slice));
            self.replica.reader.forget_damage(&damaged);
            return Err(AttemptError::transient("a slice was damaged during replay"));
        }
        self.replica.advance(&info);
        Ok(())
    }

    /// The chain must run through the anchor, and every header that a slice was checked against.
    fn check_known_headers(&self, reached: SignedHeader) -> Result<(), Box<Evidence>> {
        let of_slices = self.replica.slices.values().map(|slice| slice.info().signed());
        let mut known = self.goal.anchor.into_iter().chain(of_slices);
        known.try_for_each(|header| match header.header.batch == reached.header.batch {
            true => require_same(header, reached),
            false => Ok(()),
        })
    }
}

/// The range from the first to the last of some slices, which rise.
fn span(mut slices: impl Iterator<Item = usize>) -> Option<SliceRange> {
    let first = slices.next()?;
    let range = SliceRange::new(first as u8, slices.last().unwrap_or(first) as u8);
    Some(range.expect("the slices are in order"))
}

/// Runs `jobs` a few at a time. After a failure it starts no more, so that a source in trouble is
/// not pressed, but sees out those under way, which may be nearly done.
async fn gather<T>(
    jobs: Vec<impl Future<Output = Result<T, AttemptError>>>,
    at_once: usize,
    mut take: impl FnMut(T),
) -> Result<(), AttemptError> {
    let mut waiting = jobs.into_iter();
    let mut running: FuturesUnordered<_> = waiting.by_ref().take(at_once).collect();
    let mut outcome = Ok(());
    while let Some(finished) = running.next().await {
        match finished {
            Ok(value) => take(value),
            Err(fatal @ AttemptError::Final(_)) => return Err(fatal),
            Err(error) => outcome = outcome.and(Err(error)),
        }
        if outcome.is_ok() {
            running.extend(waiting.next());
        }
    }
    outcome
}
