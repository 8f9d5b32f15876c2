//! The one way from whatever a node has to a checked tree at one batch.
//!
//! 1. Get each slice at *some* batch: from memory, else its own segment, else a peer's piece. Check
//!    it against that batch's signed slice table.
//! 2. Replay from the oldest of those batches to the newest, or on to the goal. Each slice joins in
//!    once the replay reaches it. It is checked at every batch of the window, and before that only
//!    where a [`leap`] lands.
//!
//! That is a restart, a join, a catch-up and a repair. The only writes are whole, checked segments,
//! so after a crash at any point the same procedure starts again, with more to start from.

mod base;
mod bounded;
mod history;
mod leap;
mod piece;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_feed::{Archive, FeedClient, FeedError};
use rootbook_io::{Lane, reached};
use rootbook_protocol::{BatchNumber, Evidence, SignedHeader, SliceRange};
use rootbook_store::Store;
use tokio::time::sleep;

use base::Bases;
pub use bounded::Stuck;
pub use history::History;
use history::contradiction;
use leap::Stride;
pub use piece::PieceReader;

use crate::books::Kept;
use crate::edition::{Edition, require_same};
use crate::replica::Layout;
use crate::slice::Slice;
use crate::{Pinned, Replica, SEGMENTS_FOLDER};

/// After either, the node must halt and report it.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the ledger broke its rules")]
    Contradicted(Box<Evidence>),
    #[error("the settings ask for slices {range}, but the ledger has only {slices}")]
    Unfit { range: SliceRange, slices: usize },
}

/// Where a restore should end.
pub struct Goal {
    pub batch: BatchNumber,
    /// Whether to wait for ever rather than land on a later batch.
    pub is_exact: bool,
    /// That batch's header, if the node has accepted it. The result must descend from it.
    pub anchor: Option<SignedHeader>,
    /// Whether the batch after it is known to be gone, so that landing there would be no use.
    pub is_outdated: bool,
    /// Every batch after this one is replayed by itself, and so judged by every rule.
    pub last_leap: BatchNumber,
}

impl Goal {
    fn at_least(batch: BatchNumber) -> Self {
        Self {
            batch,
            is_exact: false,
            anchor: None,
            is_outdated: false,
            last_leap: BatchNumber::MAX,
        }
    }
}

/// Why one attempt at a restore ended early. Whatever it got, the next attempt keeps.
enum Setback {
    /// A source or the disk failed. Pause, and try again.
    Passing(String),
    /// No source keeps the delta that the oldest slices need next.
    Outdated,
    Final(RestoreError),
}

impl Setback {
    fn passing(cause: impl ToString) -> Self {
        Self::Passing(cause.to_string())
    }

    fn lacking_delta(error: FeedError) -> Self {
        if let FeedError::Gone = error { Self::Outdated } else { error.into() }
    }
}

impl From<Box<Evidence>> for Setback {
    fn from(evidence: Box<Evidence>) -> Self {
        Self::Final(RestoreError::Contradicted(evidence))
    }
}

impl From<FeedError> for Setback {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::Contradiction(evidence) => Box::new(evidence).into(),
            passing => Self::passing(passing),
        }
    }
}

/// One restore, over all its attempts.
struct Restore<'a, R> {
    replica: &'a mut Replica<R>,
    history: &'a History<'a>,
    goal: &'a Goal,
    /// Told what is going on, for people.
    tell: &'a (dyn Fn(String) + Sync),
    /// Slices whose own segment has been tried and is of no use.
    without_segment: BTreeSet<usize>,
    is_outdated: bool,
    /// A leap to this batch went wrong. Only a single batch can be judged, so it is taken in steps.
    failed_leap: BatchNumber,
}

impl<R: Kept> Replica<R> {
    /// Discards what is staged, and brings every slice to one published batch: `at_least`, or the
    /// earliest later one that can be had. It starts a node, catches up, and repairs the slices
    /// that were reported as damaged. What it fetches, it appends to `archive`.
    ///
    /// It retries failing sources and disks for ever. It may be dropped at any point, and the
    /// replica is then of no use until another restore ends.
    pub async fn restore(
        &mut self,
        feed: &FeedClient,
        archive: Option<&Archive>,
        at_least: BatchNumber,
    ) -> Result<Pinned<R>, RestoreError> {
        let goal = Goal::at_least(at_least);
        let repaired = self.reach(&History::new(feed, archive, R::FORM), &goal, &drop).await?;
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
        let repaired = self.reach(&History::new(feed, None, R::FORM), &goal, tell).await?;
        Ok(self.show_repaired(&repaired))
    }

    /// A restore that readers do not see yet. Gives the damaged slices that it replaced.
    pub(crate) async fn reach(
        &mut self,
        history: &History<'_>,
        goal: &Goal,
        tell: &(dyn Fn(String) + Sync),
    ) -> Result<BTreeSet<usize>, RestoreError> {
        self.discard_after(0);
        let damaged = self.reader.damaged_slices();
        self.slices.retain(|slice, _| !damaged.contains(slice));
        let (without_segment, is_outdated) = (BTreeSet::new(), goal.is_outdated);
        Restore {
            replica: self,
            history,
            goal,
            tell,
            without_segment,
            is_outdated,
            failed_leap: 0,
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

impl<R: Kept> Restore<'_, R> {
    async fn run(mut self) -> Result<(), RestoreError> {
        let mut last_cause = None;
        loop {
            match self.attempt().await {
                Ok(()) => return Ok(()),
                Err(Setback::Final(error)) => return Err(error),
                Err(Setback::Outdated) => self.is_outdated = true,
                Err(Setback::Passing(cause)) => {
                    if last_cause.replace(cause.clone()).as_ref() != Some(&cause) {
                        tracing::info!(cause, "the restore is held up, and will try again");
                    }
                    (self.tell)(cause);
                }
            }
            sleep(self.replica.settings.retry()).await;
        }
    }

    async fn attempt(&mut self) -> Result<(), Setback> {
        let Layout { store, range } = self.layout().await?;
        let workers = self.replica.host.workers.clone();
        let bases = Bases { workers, store, history: self.history, goal: self.goal };

        let outdated = self.outdated_slices().await;
        self.tend(&outdated).await;
        self.open_segments(&bases, range).await?;
        reached!("replica: its own segments are open");

        self.fetch_pieces(&bases, range, outdated).await?;
        reached!("replica: it has every slice");

        self.tend(&BTreeMap::new()).await;
        self.replay().await
    }

    async fn layout(&mut self) -> Result<Layout, Setback> {
        if let Some(layout) = &self.replica.layout {
            return Ok(layout.clone());
        }
        let slicing = match self.goal.anchor {
            Some(anchor) => anchor.header.slicing,
            None => self.history.some_header().await?.slicing,
        };
        let Replica { host, settings, layout, .. } = &mut *self.replica;
        let range = settings.slices.unwrap_or(slicing.all());
        if !range.fits(slicing) {
            return Err(Setback::Final(RestoreError::Unfit { range, slices: slicing.count() }));
        }
        let data = host.disk.clone();
        let folder = host.workers.run(Lane::Disk, move || data.folder(SEGMENTS_FOLDER)).await;
        let store =
            Store::new(folder.map_err(Setback::passing)?, slicing, range, settings.store.clone())
                .with_lanes(settings.lanes());
        Ok(layout.insert(Layout { store, range }).clone())
    }

    /// The slices that replay cannot move on, each with the batch that it lacks.
    ///
    /// They stay until a later piece is in hand, since the sources may yet think better of it.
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
                || matches!(self.history.published(next).await, Err(FeedError::Gone));
            outdated.extend(is_gone.then_some((slice, next)));
        }
        outdated
    }

    /// Hands the slices to the upkeep, but for those whose segments are about to be replaced.
    async fn tend(&mut self, except: &BTreeMap<usize, BatchNumber>) {
        let slices = self.replica.slices.values();
        let tended: Vec<_> = slices.filter(|slice| !except.contains_key(&slice.number())).collect();
        tended.iter().for_each(|slice| self.replica.upkeep.learn_assets(&slice.edition().assets));
        let readers = tended.into_iter().map(Slice::reader).collect();
        self.replica.upkeep.tend_only(readers).await;
    }

    fn missing(&self, range: SliceRange) -> Vec<usize> {
        range.slices().filter(|slice| !self.replica.slices.contains_key(slice)).collect()
    }

    async fn open_segments(&mut self, bases: &Bases<'_>, range: SliceRange) -> Result<(), Setback> {
        let mut untried = self.missing(range);
        untried.retain(|slice| !self.without_segment.contains(slice));
        let mut stride = Stride::default();
        // Whatever else goes wrong here, the replay will meet too, and deal with.
        if let Err(FeedError::Contradiction(evidence)) =
            self.first_stride(bases, &untried, &mut stride).await
        {
            return Err(Box::new(evidence).into());
        }
        let reader = &self.replica.reader.clone();
        let open = |slice| {
            let leap = stride.leaps.remove(&slice);
            async move { Ok((slice, bases.open(slice, reader, leap).await?)) }
        };
        let at_once = bases.workers.compute_threads() + 1;
        gather(untried.into_iter().map(open).collect(), at_once, |(number, opened)| match opened {
            Some(slice) => self.take(slice, range),
            None => _ = self.without_segment.insert(number),
        })
        .await
    }

    /// Gathers the deltas that the segments of `slices` lack, as far as a leap may go.
    async fn first_stride(
        &self,
        bases: &Bases<'_>,
        slices: &[usize],
        stride: &mut Stride,
    ) -> Result<(), FeedError> {
        let (end, room) = (self.last_leap(self.goal.batch), self.stride_bytes());
        let mut behind = bases.segment_batches::<R>(slices).await;
        behind.retain(|_, &mut batch| batch + 1 < end && room > 0);
        let (Some(&oldest), Some(range)) = (behind.values().min(), span(behind.keys().copied()))
        else {
            return Ok(());
        };
        let signed = self.history.published(oldest).await?.signed;
        self.check_landmarks(signed).map_err(contradiction)?;
        self.history.archive(oldest).await?;
        let mut deltas = self.history.after(signed, range);
        for number in oldest + 1..=end {
            (self.tell)(format!("reading batch {number} of {end}"));
            let batch = deltas.next().await?;
            let edition = self.admit(&batch).map_err(contradiction)?;
            stride.push(&batch, &edition, behind.iter().map(|(&slice, &at)| (slice, at)));
            if stride.is_full(room) {
                break;
            }
        }
        Ok(())
    }

    /// `wanted` has the earliest batch that is of use for each slice.
    async fn fetch_pieces(
        &mut self,
        bases: &Bases<'_>,
        range: SliceRange,
        mut wanted: BTreeMap<usize, BatchNumber>,
    ) -> Result<(), Setback> {
        wanted.extend(self.missing(range).into_iter().map(|slice| (slice, 0)));
        let (attempt, at_once) =
            (self.replica.failed_fetches, self.replica.settings.pieces_at_once.max(1));
        let fetches =
            wanted.into_iter().map(|(slice, from)| bases.fetch::<R>(slice, from, attempt));
        let outcome =
            gather(Vec::from_iter(fetches), at_once, |slice| self.take(slice, range)).await;
        outcome.inspect_err(|_| self.replica.failed_fetches += 1)
    }

    fn take(&mut self, slice: Slice<R>, range: SliceRange) {
        self.without_segment.remove(&slice.number());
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

    fn oldest(&self) -> Arc<Edition> {
        let oldest = self.replica.slices.values().min_by_key(|slice| slice.batch());
        oldest.expect("a range has at least one slice").edition().clone()
    }

    fn target(&self) -> BatchNumber {
        self.replica.slices.values().map(Slice::batch).fold(self.goal.batch, u64::max)
    }

    async fn replay(&mut self) -> Result<(), Setback> {
        let (oldest, target) = (self.oldest(), self.target());
        if let Some(anchor) = self.goal.anchor.filter(|anchor| anchor.header.batch < oldest.batch())
        {
            self.history.join(anchor, oldest.signed()).await?;
        }
        self.check_landmarks(oldest.signed())?;
        self.replica.remember(&oldest);
        // The next restart checks the oldest segment against this batch, perhaps with no peer up.
        self.history.archive(oldest.batch()).await.map_err(Setback::lacking_delta)?;

        let behind = self.replica.slices.values().filter(|slice| slice.batch() < target);
        let Some(range) = span(behind.map(Slice::number)) else { return Ok(()) };
        let mut deltas = self.history.after(oldest.signed(), range);
        let mut stride = Stride::default();
        for number in oldest.batch() + 1..=target {
            (self.tell)(format!("replaying batch {number} of {target}"));
            let batch = match deltas.next().await {
                Ok(batch) => batch,
                Err(error) => {
                    self.cross(stride).await?;
                    return Err(Setback::lacking_delta(error));
                }
            };
            let room = self.stride_bytes();
            let must_land =
                number >= self.last_leap(target) || number <= self.failed_leap || room == 0;
            if must_land && stride.leaps.is_empty() {
                self.replay_one(&batch).await?;
                continue;
            }
            let slices = self.replica.slices.values().map(|slice| (slice.number(), slice.batch()));
            stride.push(&batch, &self.admit(&batch)?, slices);
            if must_land || stride.is_full(room) {
                self.cross(std::mem::take(&mut stride)).await?;
            }
        }
        Ok(())
    }

    /// Where leaping ends: at the first batch up to `target` that anyone may yet ask for, or sooner.
    fn last_leap(&self, target: BatchNumber) -> BatchNumber {
        let seen = self.history.feed.newest_seen().map_or(0, |signed| signed.header.batch);
        let older = self.replica.settings.retained_versions() as u64 - 1;
        target.max(seen).saturating_sub(older).min(target).min(self.goal.last_leap)
    }

    fn stride_bytes(&self) -> u64 {
        let Replica { layout, settings, host, .. } = &*self.replica;
        let unfolded = layout.as_ref().map_or(0, |layout| layout.store.overlay_bytes());
        settings.stride_bytes(unfolded, host.workers.compute_threads())
    }

    /// Brings the slices to the stride's last batch.
    async fn cross(&mut self, Stride { leaps, .. }: Stride) -> Result<(), Setback> {
        let Some(landing) = leaps.values().next().map(|leap| leap.landing.clone()) else {
            return Ok(());
        };
        self.replica.upkeep.learn_assets(&landing.assets);
        let leaps = Mutex::new(leaps);
        let take = move |slice: &mut Slice<R>| {
            let leap = leaps.lock().remove(&slice.number());
            leap.map_or(Ok(()), |leap| leap.take(slice))
        };
        if self.replica.stage_each(|_| true, take).await.is_err() {
            self.failed_leap = landing.batch();
            return Err(Setback::passing("a leap did not give what the ledger signed"));
        }
        self.replica.remember(&landing);
        Ok(())
    }

    fn admit(&self, batch: &rootbook_feed::Batch) -> Result<Arc<Edition>, Box<Evidence>> {
        let edition = Edition::new(batch.published.clone(), batch.assets.clone())?;
        self.check_landmarks(edition.signed()).map(|()| edition)
    }

    async fn replay_one(&mut self, batch: &rootbook_feed::Batch) -> Result<(), Setback> {
        let edition = self.admit(batch)?;
        if let Err(mismatches) = self.replica.replay(batch).await {
            self.replica.judge(self.history.feed, batch, &mismatches).await?;
            let damaged = mismatches.iter().map(|(slice, _)| *slice).collect();
            self.replica.slices.retain(|slice, _| !BTreeSet::contains(&damaged, slice));
            self.replica.reader.forget_damage(&damaged);
            return Err(Setback::passing("a slice was damaged during replay"));
        }
        self.replica.advance(&edition);
        Ok(())
    }

    /// The chain must run through the anchor, and every header that a slice was checked against.
    fn check_landmarks(&self, reached: SignedHeader) -> Result<(), Box<Evidence>> {
        let of_slices = self.replica.slices.values().map(|slice| slice.edition().signed());
        let mut landmarks = self.goal.anchor.into_iter().chain(of_slices);
        landmarks.try_for_each(|landmark| match landmark.header.batch == reached.header.batch {
            true => require_same(landmark, reached),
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
    jobs: Vec<impl Future<Output = Result<T, Setback>>>,
    at_once: usize,
    mut take: impl FnMut(T),
) -> Result<(), Setback> {
    let mut waiting = jobs.into_iter();
    let mut running: FuturesUnordered<_> = waiting.by_ref().take(at_once).collect();
    let mut outcome = Ok(());
    while let Some(finished) = running.next().await {
        match finished {
            Ok(value) => take(value),
            Err(fatal @ Setback::Final(_)) => return Err(fatal),
            Err(setback) => outcome = outcome.and(Err(setback)),
        }
        if outcome.is_ok() {
            running.extend(waiting.next());
        }
    }
    outcome
}
