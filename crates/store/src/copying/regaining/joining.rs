//! Which runs a store and a backup make together: each stretch of the deltas that either has, from the
//! first sound snapshot in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, stream};
use rootbook_protocol::BatchNumber;

use crate::copying::holdings::Holding;
use crate::copying::{OBJECTS_AT_ONCE, Pass};
use crate::error::{HistoryError, is_sound};
use crate::history::Kept;
use crate::names::{Layer, Life, Name};
use crate::retention::Policy;
use crate::spans::{Level, Run, without_overlaps};
use crate::store::HistoryStore;

/// A run as one store has it.
pub(super) struct Piece {
    pub store: Arc<HistoryStore>,
    pub run: Run,
    /// It stays whole, whatever it has lost: the store's runs, and the one with the newest batch.
    is_fixed: bool,
}

pub(super) struct Joining<'a> {
    /// From the backup.
    pass: Pass<'a>,
    store: &'a Kept,
    wanted: Vec<&'a Policy>,
    pub pieces: Vec<Piece>,
    /// The joined runs have each of the store's batches up to this one, and it has no later one.
    pub own_end: BatchNumber,
    /// Nothing changes after this batch.
    pub end: BatchNumber,
    /// Where a run could start.
    snapshots: BTreeSet<BatchNumber>,
    /// Whether the store has a sound snapshot, now that the backup has been asked.
    secured: BTreeMap<BatchNumber, bool>,
    lost_deltas: BTreeSet<BatchNumber>,
}

impl<'a> Joining<'a> {
    pub async fn of(
        pass: Pass<'a>,
        store: &'a Kept,
        newest: &Holding,
        wanted: &[&'a Holding],
    ) -> Result<Self, HistoryError> {
        let backup = &newest.kept.store;
        let fixed =
            |store: &Arc<HistoryStore>, run| Piece { store: store.clone(), run, is_fixed: true };
        let mut own_runs = store.policy.runs();
        let mut pieces = Vec::new();
        let end = store.last_packed().await?.max(newest.last);
        let leading = newest.kept.policy.newest_run();
        let mut own_end = store.unbroken_up_to(leading.base).await?;
        if own_end < leading.base && !wanted.is_empty() {
            own_runs.last_mut().expect("a policy has a run").last = Some(own_end);
            pieces.push(fixed(backup, leading));
        } else {
            own_end = end;
        }
        pieces.extend(own_runs.into_iter().map(|run| fixed(&store.store, run)));
        for Holding { kept, last, .. } in wanted {
            for run in kept.policy.runs() {
                let run = Run { last: run.last.or(Some(*last)), ..run };
                pieces.push(Piece { store: backup.clone(), run, is_fixed: false });
            }
        }
        let mut snapshots = BTreeSet::new();
        if !wanted.is_empty() {
            snapshots = backup.snapshots_after(BatchNumber::GENESIS).await?;
            snapshots.retain(|&batch| pieces.iter().any(|piece| piece.run.contains(batch)));
        }
        snapshots.extend(pieces.iter().map(|piece| piece.run.base));
        for source in [&store.store, backup].into_iter().filter(|_| !wanted.is_empty()) {
            for place in 0..pieces.len() {
                let sequel = pieces[place].sequel_in(source, &pieces).await?;
                pieces.extend(sequel);
            }
        }
        let wanted = wanted.iter().map(|holding| &*holding.kept.policy).collect();
        let (secured, lost_deltas) = Default::default();
        Ok(Self { pass, store, wanted, pieces, own_end, end, snapshots, secured, lost_deltas })
    }

    /// Whether a run has this delta even if no store can give it.
    pub fn is_fixed(&self, batch: BatchNumber) -> bool {
        let has_delta = |piece: &Piece| piece.run.span_of(Level::Small, batch).is_some();
        self.pieces.iter().any(|piece| piece.is_fixed && has_delta(piece))
    }

    pub fn do_without(&mut self, deltas: Vec<BatchNumber>) {
        for batch in deltas {
            assert!(!self.is_fixed(batch) && self.lost_deltas.insert(batch));
        }
    }

    /// The store has the snapshot of each new base and lone hold when this returns.
    pub async fn policy(&mut self) -> Result<Policy, HistoryError> {
        let mut runs = Vec::new();
        for reach in self.reaches() {
            let Some(base) = self.first_base_in(reach.clone()).await? else { continue };
            let last = Some(*reach.end()).filter(|&last| last < BatchNumber::MAX);
            // Only the first run's blocks may start before its base.
            let mut old_runs = self.pieces.iter().map(|piece| piece.run);
            let old = old_runs.find(|run| {
                runs.is_empty() && run.base == base && reach.contains(&run.with_cut_deltas().base)
            });
            runs.push(old.map_or(Run::new(base, last), |old| Run { last, ..old }));
        }
        let mut held = BTreeSet::new();
        for batch in Vec::from_iter(self.wanted.iter().flat_map(|policy| policy.lone_holds())) {
            let is_own = batch <= self.own_end && self.store.policy.run_of(batch).is_some();
            if !is_own && self.secure_snapshot(batch).await? {
                held.insert(batch);
            }
        }
        Ok(self.store.policy.joined_with(&self.wanted, runs, &held))
    }

    /// Each has every delta after its first batch. They are in order and apart.
    fn reaches(&self) -> Vec<RangeInclusive<BatchNumber>> {
        let runs = self.pieces.iter().map(|piece| piece.run.with_cut_deltas());
        let ends = runs.map(|run| (run.base, run.last.unwrap_or(BatchNumber::MAX)));
        let mut reaches = Vec::new();
        for whole in without_overlaps(ends.collect()) {
            let mut first = *whole.start();
            for &lost in self.lost_deltas.range(whole.clone()) {
                reaches.extend((lost > first).then(|| first..=lost - 1));
                first = lost;
            }
            reaches.push(first..=*whole.end());
        }
        reaches
    }

    async fn first_base_in(
        &mut self,
        reach: RangeInclusive<BatchNumber>,
    ) -> Result<Option<BatchNumber>, HistoryError> {
        for batch in Vec::from_iter(self.snapshots.range(reach).copied()) {
            let is_fixed = self.pieces.iter().any(|it| it.is_fixed && it.run.base == batch);
            if is_fixed || self.secure_snapshot(batch).await? {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    async fn secure_snapshot(&mut self, batch: BatchNumber) -> Result<bool, HistoryError> {
        if let Some(&known) = self.secured.get(&batch) {
            return Ok(known);
        }
        let mut is_secured = self.store.store.has_sound_snapshot(batch).await?;
        if !is_secured {
            let copied =
                self.pass.copy(Name::Manifest(Layer::Snapshot(Life::Lasting, batch))).await;
            is_secured = has_worked(copied.clone())?;
            if let Err(failure) = copied {
                tracing::warn!("the backup cannot give the snapshot of batch {batch}: {failure}");
            }
        }
        self.secured.insert(batch, is_secured);
        Ok(is_secured)
    }
}

impl Piece {
    /// The own objects in `source` that carry it on, up to the deltas of another piece. A refill leaves
    /// such objects, where it has no snapshot before them.
    async fn sequel_in(
        &self,
        source: &Arc<HistoryStore>,
        pieces: &[Self],
    ) -> Result<Option<Self>, HistoryError> {
        let Some(start) = self.run.last else { return Ok(None) };
        let later = pieces.iter().filter(|piece| piece.run.last.is_none_or(|last| last > start));
        let most = later.map(|piece| piece.run.with_cut_deltas().base).min();
        let Some(most) = most.filter(|&most| most > start) else { return Ok(None) };
        let mut newest = match self.store.claimed_front(self.run, start).await {
            Err(failure) if failure.calls_for_mending() => None,
            read => Some(*read?.header()),
        };
        let mut last = start;
        let mut batches = stream::iter((start + 1).through(most))
            .map(|batch| source.claimed_batch(batch, 0..0))
            .buffered(OBJECTS_AT_ONCE);
        while let Some(read) = batches.next().await {
            let next = match read {
                Err(failure) if failure.calls_for_mending() => break,
                read => *read?.0.header(),
            };
            if newest.replace(next).is_some_and(|before| next.check_follows(&before).is_err()) {
                break;
            }
            last = next.batch;
        }
        let run = Run::new(start, Some(last));
        Ok((last > start).then(|| Self { store: source.clone(), run, is_fixed: false }))
    }
}

impl Kept {
    /// How far the newest run has every delta. It looks no further than `most`. A search would not do,
    /// since a restore that was killed may have left objects past a gap.
    pub(super) async fn unbroken_up_to(
        &self,
        most: BatchNumber,
    ) -> Result<BatchNumber, HistoryError> {
        let store = &self.store;
        let mut last = self.policy.footing();
        while let Some(span) = self.policy.newest_run().span_of(Level::Small, last + 1)
            && last < most
        {
            if store.has_small_block(span).await? {
                last = span.last;
            } else if is_sound(store.claimed_batch(last + 1, 0..store.slicing.count()).await)? {
                last += 1;
            } else {
                break;
            }
        }
        Ok(last)
    }
}

/// False also for an object that stays unreadable. That is not removed, and a later restore can take it.
pub(super) fn has_worked<T>(step: Result<T, HistoryError>) -> Result<bool, HistoryError> {
    match step {
        Err(failure) if failure.calls_for_mending() => Ok(false),
        step => step.map(|_| true),
    }
}
