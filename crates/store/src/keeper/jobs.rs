//! Finding the next block, snapshot or floor that is due, and making it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use rootbook_protocol::BatchNumber;

use super::{Chore, JOBS_AT_ONCE, Keeper};
use crate::crew::Crew;
use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::{Layer, Life, Name};
use crate::pacing::Pace;
use crate::retention::{Command, Policy};
use crate::sharing::Haste;
use crate::spacing::Spacing;
use crate::spans::{Level, Run, Span};
use crate::verifying::Seen;

const LEAST_PATIENCE: Duration = Duration::from_secs(5);
/// A keeper that is slower than this gets help, as does one that takes longer for a block than its
/// batches usually take to come.
const VERSIONS_PER_S: u64 = 200_000;
const BATCHES_PER_S: u64 = 2;
/// None is expected to be quicker.
const MOST_VERSIONS_PER_S: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub(super) struct Job {
    /// How far its chore has come.
    pub from: BatchNumber,
    work: Work,
}

#[derive(Clone, Copy)]
enum Work {
    Pack(Run, Span),
    Snapshot(Run, BatchNumber),
    /// A run that is only a snapshot has no block.
    Merge(Option<(Run, Span)>),
    RaiseFloor(BatchNumber),
}

impl Job {
    fn chore(self) -> Chore {
        match self.work {
            Work::Pack(_, span) if span.level == Level::Small => Chore::SmallBlocks,
            Work::Pack(..) => Chore::MediumBlocks,
            Work::Merge(_) => Chore::LargeBlocks,
            Work::Snapshot(..) => Chore::Snapshots,
            Work::RaiseFloor(_) => Chore::Floor,
        }
    }

    /// For a block, the batch with which it fell due.
    pub(super) fn last_batch(self) -> Option<BatchNumber> {
        match self.work {
            Work::Pack(_, span) | Work::Merge(Some((_, span))) => Some(span.last),
            Work::Snapshot(..) | Work::Merge(None) | Work::RaiseFloor(_) => None,
        }
    }
}

/// The first span that has a kept delta after `batch`.
fn span_after(policy: &Policy, level: Level, batch: BatchNumber) -> (Run, Span) {
    let span = |run: Run| Some((run, run.span_of(level, batch.max(run.base) + 1)?));
    policy.runs().into_iter().find_map(span).expect("the last run has no end")
}

/// A block that has lost objects is the scrub's to mend, once another follows it.
async fn is_packed(kept: &Kept, span: Span) -> Result<bool, HistoryError> {
    let has = |first| kept.store.has(Name::Manifest(Layer::Block(span.level, first)));
    if span.level != Level::Small {
        return has(span.first).await;
    }
    let (has_own, has_next) = try_join(has(span.first), has(span.last + 1)).await?;
    Ok(has_own && (has_next || !kept.is_stray(span.first).await?))
}

impl Keeper {
    pub(super) async fn next_job(
        &self,
        kept: &Kept,
        stored: BatchNumber,
        chore: Chore,
    ) -> Result<Option<Job>, HistoryError> {
        let policy = &*kept.policy;
        let packed = self.done_in(kept, Chore::SmallBlocks);
        let joined = self.done_in(kept, Chore::MediumBlocks);
        match chore {
            Chore::SmallBlocks => self.next_block(kept, chore, Level::Small, stored).await,
            Chore::MediumBlocks => self.next_block(kept, chore, Level::Medium, packed).await,
            Chore::Snapshots => self.next_snapshot(kept, joined).await,
            Chore::LargeBlocks => {
                let (from, to) = (policy.merged(), policy.next_milestone());
                let block = Some(span_after(policy, Level::Large, from));
                let work = Work::Merge(block.filter(|(_, span)| span.last <= to));
                Ok((to <= joined).then_some(Job { from, work }))
            }
            Chore::Floor => {
                let from = policy.floor();
                let to = policy.due_floor().map(|due| due.min(packed));
                let to = to.filter(|&to| to > from && policy.run_of(to).is_some());
                Ok(to.map(|to| Job { from, work: Work::RaiseFloor(to) }))
            }
            Chore::Ticks | Chore::Sweep => Ok(None),
        }
    }

    fn done_in(&self, kept: &Kept, chore: Chore) -> BatchNumber {
        match &self.done.lock()[chore as usize] {
            Some((then, done)) if then.is_of_one_chain_with(kept) => {
                kept.policy.merged().max(*done)
            }
            _ => kept.policy.merged(),
        }
    }

    pub(super) fn seen_in(&self, kept: &Kept) -> Seen {
        Seen {
            small_block: self.done_in(kept, Chore::SmallBlocks),
            medium_block: self.done_in(kept, Chore::MediumBlocks),
            snapshot: self.done_in(kept, Chore::Snapshots),
        }
    }

    /// The first that is missing, if it ends by `ready`.
    async fn next_block(
        &self,
        kept: &Kept,
        chore: Chore,
        level: Level,
        ready: BatchNumber,
    ) -> Result<Option<Job>, HistoryError> {
        let mut after = self.done_in(kept, chore);
        loop {
            let (run, span) = span_after(&kept.policy, level, after);
            self.done.lock()[chore as usize] = Some((kept.clone(), span.first - 1));
            if span.last > ready {
                return Ok(None);
            } else if !is_packed(kept, span).await? {
                return Ok(Some(Job { from: span.first - 1, work: Work::Pack(run, span) }));
            }
            after = span.last;
        }
    }

    /// Only the newest is worth making late.
    async fn next_snapshot(
        &self,
        kept: &Kept,
        ready: BatchNumber,
    ) -> Result<Option<Job>, HistoryError> {
        let run = kept.policy.newest_run();
        let from = self.done_in(kept, Chore::Snapshots);
        let batch = ready.round_down(Spacing::current().snapshot);
        if batch <= from.max(run.base) || batch % Level::Large.batches() == 0 {
            return Ok(None);
        } else if kept.store.has(Name::Manifest(Layer::Snapshot(Life::Interim, batch))).await? {
            self.done.lock()[Chore::Snapshots as usize] = Some((kept.clone(), batch));
            return Ok(None);
        }
        Ok(Some(Job { from, work: Work::Snapshot(run, batch) }))
    }

    /// How long the keeper of the rank before is given for `job`.
    pub(super) async fn patience(&self, kept: &Kept, job: Job) -> Result<Duration, HistoryError> {
        let (last, deltas) = match job.work {
            Work::Pack(_, span) | Work::Merge(Some((_, span))) => (span.last, Some(span.count())),
            Work::Snapshot(_, batch) | Work::RaiseFloor(batch) => (batch, None),
            Work::Merge(None) => return Ok(LEAST_PATIENCE),
        };
        let span = kept.policy.run_of(last).and_then(|run| run.span_of(Level::Small, last));
        let Some(span) = span else { return Ok(LEAST_PATIENCE) };
        let front = kept.store.claimed_fronts(span, last, last).await?.remove(0);
        let entries = front.published.top_tree().entries();
        let versions = deltas.map_or(entries, |deltas| deltas * front.changes());
        let in_time = deltas.map_or(u64::MAX, |deltas| deltas / BATCHES_PER_S);
        let seconds = in_time.clamp(versions / MOST_VERSIONS_PER_S, versions / VERSIONS_PER_S);
        // One vast batch says little of its span.
        Ok(LEAST_PATIENCE + Duration::from_secs(seconds.min(12 * 3600)))
    }

    /// A job is behind once half of the batches for the next of its kind have come.
    fn crew(&self, job: Job) -> Crew {
        let late = match job.work {
            Work::Pack(_, span) | Work::Merge(Some((_, span))) => {
                span.last + span.level.batches() / 2
            }
            Work::Snapshot(_, batch) => batch + Spacing::current().snapshot / 2,
            Work::Merge(None) | Work::RaiseFloor(_) => BatchNumber::MAX,
        };
        let owner = self.owner.clone();
        Crew {
            workers: self.host.workers.clone(),
            memory_bytes: self.owner.memory_bytes() / JOBS_AT_ONCE,
            meters: self.jobs.of(Chore::LABELS[job.chore() as usize]),
            is_behind: Arc::new(move || owner.stored() >= Some(late)),
        }
    }

    pub(super) async fn carry_out(&self, kept: &Kept, job: Job) -> Result<(), HistoryError> {
        // A job may take a million calls, and one that fails must not end it.
        let objects = self.history.patient().objects().clone();
        let crew = self.crew(job);
        let is_behind = crew.is_behind.clone();
        let mut store = kept.store.for_job(objects, Pace::Gentle, crew);
        store.dealer =
            Some(self.dealer(move || if is_behind() { Haste::Behind } else { Haste::InTime }));
        let kept = &Kept { store: store.into(), ..kept.clone() };
        match job.work {
            Work::Pack(run, span) => {
                let bound = BatchNumber(span.last.0.next_multiple_of(Level::Medium.batches()));
                if span.level == Level::Medium && bound % Name::HEADER_BATCHES == 0 {
                    // First, so that the block shows that this was done. A scrub reports a failure.
                    match kept.join_headers(&*self.owner, span.first - 1).await {
                        Err(failure) if !failure.calls_for_mending() => return Err(failure),
                        Ok(_) | Err(_) => {}
                    }
                }
                kept.store.pack(span, &self.owner.header(kept, run, span.last).await?).await
            }
            Work::Snapshot(run, batch) => {
                let header = self.owner.header(kept, run, batch).await?;
                kept.store.derive_snapshot(run, Life::Interim, &header).await
            }
            Work::Merge(block) => self.merge(kept, block).await,
            Work::RaiseFloor(to) => {
                // Also first, or each try would leave another snapshot behind.
                self.owner.gather_promises().await?;
                let _spending = self.history.spending();
                let answer = self.raise_floor(kept, to).await;
                // This one has its snapshot, so it takes no room in a store that is full.
                let bound = to.min(kept.policy.merged()).round_down(Level::Large.batches());
                let is_lower = kept.policy.floor() < bound && bound < to;
                if answer.is_err() && is_lower && kept.policy.run_of(bound).is_some() {
                    return self.raise_floor(kept, bound).await;
                }
                answer
            }
        }
    }

    async fn merge(&self, kept: &Kept, block: Option<(Run, Span)>) -> Result<(), HistoryError> {
        let to = kept.policy.next_milestone();
        let mut made = Vec::new();
        if let Some((run, span)) = block {
            made.push(Layer::of(span));
            kept.store.pack(span, &self.owner.header(kept, run, span.last).await?).await?;
            if span.last == to {
                self.secure_snapshot(kept, to).await?;
                made.push(Layer::Snapshot(Life::Lasting, to));
            }
        }
        self.propose(&Command::Merged { from: kept.policy.merged(), to }, &made).await
    }

    async fn raise_floor(&self, kept: &Kept, mut to: BatchNumber) -> Result<(), HistoryError> {
        let mut snapshots = kept.policy.snapshots_for_floor(to);
        if kept.policy.lone_holds().iter().any(|batch| snapshots.contains(batch)) {
            let policy = self.history.release_lost_holds().await?.policy;
            snapshots.retain(|&batch| policy.run_of(batch).is_some());
        }
        let mut reached = None;
        for &batch in &snapshots {
            if let Err(failure) = self.secure_snapshot(kept, batch).await {
                // As far as the last hold that has its snapshot, which may free room for the next.
                to = reached.ok_or(failure)?;
                break;
            }
            let is_in_a_run = kept.policy.runs().iter().any(|run| run.contains(batch));
            reached = (is_in_a_run && batch > kept.policy.floor()).then_some(batch).or(reached);
        }
        snapshots.retain(|&batch| batch <= to);
        kept.save_headers_through(&*self.owner, to).await?;
        self.owner.gather_promises().await?;
        let made = Vec::from_iter(snapshots.iter().map(|&it| Layer::Snapshot(Life::Lasting, it)));
        self.propose(&Command::RaiseFloor { to, snapshots }, &made).await
    }

    async fn secure_snapshot(&self, kept: &Kept, batch: BatchNumber) -> Result<(), HistoryError> {
        let run = kept.policy.run_of(batch).expect("only kept batches get snapshots");
        self.secure_snapshot_in(kept, run, batch).await
    }

    /// Returns once a lasting snapshot of `batch` has been read back.
    pub(super) async fn secure_snapshot_in(
        &self,
        kept: &Kept,
        run: Run,
        batch: BatchNumber,
    ) -> Result<(), HistoryError> {
        let header = self.owner.header(kept, run, batch).await?;
        match kept.store.check_snapshot(Life::Lasting, &header).await {
            Err(failure) if failure.calls_for_mending() => {}
            answer => return answer,
        }
        kept.store.derive_snapshot(run, Life::Lasting, &header).await?;
        kept.store.check_snapshot(Life::Lasting, &header).await
    }

    /// `made` are the layers that stand in for what the command lets go.
    async fn propose(&self, command: &Command, made: &[Layer]) -> Result<(), HistoryError> {
        let answer = loop {
            let kept = self.owner.policy_in(&self.history).await?;
            // The store may have been put back in the hours that the job took.
            for &layer in made {
                if !kept.store.has(Name::Manifest(layer)).await? {
                    return Ok(());
                }
            }
            if let Some(answer) = self.history.change_after(&kept, command).await? {
                break answer;
            }
        };
        // A refusal means that the policy has moved on, and the next look goes by the new one.
        if answer.is_ok() {
            tracing::info!(?command, "the store's policy has a new edition");
        }
        Ok(())
    }
}
