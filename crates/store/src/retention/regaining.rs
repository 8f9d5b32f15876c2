//! The policy of a store that takes back what only a backup had.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rootbook_protocol::BatchNumber;

use super::{Hold, Policy, Refusal, Term, are_in_order};
use crate::spans::{Level, Run};

impl Policy {
    /// Its newest batch that is known to be `keep_ms` old by the time of `later`, or else its floor.
    pub(crate) fn aged(&self, keep_ms: u64, later: &Self) -> BatchNumber {
        let by_ms = later.running_ms.checked_sub(keep_ms);
        by_ms.and_then(|ms| self.marks.newest_by(ms)).unwrap_or(self.floor())
    }

    /// Whether it has batches that are below the floor of `later`, and not yet `keep_ms` old.
    pub(crate) fn has_young_batches_lost_to(&self, later: &Self, keep_ms: u64) -> bool {
        later.running_ms.saturating_sub(self.running_ms) < keep_ms
            && self.aged(keep_ms, later) < later.floor()
    }

    /// Its held batches whose time is not up by that of `later`.
    fn holds_lasting_until(&self, later: &Self) -> BTreeSet<BatchNumber> {
        let passed_ms = match self.keep_ms {
            Self::KEEP_ALL_MS => 0,
            _ => later.running_ms.saturating_sub(self.running_ms),
        };
        let lasts = |hold: &Hold| hold.left_ms().is_none_or(|left_ms| left_ms > passed_ms);
        self.holds.iter().filter(|(_, hold)| lasts(hold)).map(|(&batch, _)| batch).collect()
    }

    /// Its held batches that `later` lacks, though their time is not up.
    pub(crate) fn holds_lost_early_to(&self, later: &Self) -> Vec<BatchNumber> {
        let lasting = self.holds_lasting_until(later).into_iter();
        lasting.filter(|&batch| later.run_of(batch).is_none()).collect()
    }

    /// Its holds that `later` has ended or shortened before their time.
    pub fn holds_cut_short_by(
        &self,
        later: &Self,
    ) -> impl Iterator<Item = (BatchNumber, Option<Term>)> {
        let lasting = self.holds_lasting_until(later);
        self.holds_longer_than(later).filter(move |(batch, _)| lasting.contains(batch))
    }

    /// Its holds that `other` lacks, or has only until an earlier date.
    pub(crate) fn holds_longer_than(
        &self,
        other: &Self,
    ) -> impl Iterator<Item = (BatchNumber, Option<Term>)> {
        let held = BTreeMap::from_iter(other.hold_dates());
        self.hold_dates()
            .filter(move |(batch, until_ms)| held.get(batch) < Some(until_ms))
            .map(|(batch, _)| (batch, self.holds[&batch].term()))
    }

    /// With the holds of `later` too, and its retention if that is longer.
    pub(crate) fn with_wishes_of(mut self, later: &Self) -> Self {
        self.holds.extend(&later.holds);
        Self { keep_ms: self.keep_ms.max(later.keep_ms), ..self }
    }

    pub(crate) fn is_held(&self, batch: BatchNumber) -> bool {
        self.holds.contains_key(&batch)
    }

    pub(crate) fn also_holding(&self, batches: &BTreeSet<BatchNumber>) -> Self {
        let mut policy = self.clone();
        policy.holds.extend(batches.iter().map(|&batch| (batch, Hold::UntilReleased)));
        policy
    }

    /// The batches of its runs, up to `last`, that are in no run of `other`.
    pub(crate) fn batches_not_in(
        &self,
        other: &Self,
        last: BatchNumber,
    ) -> Vec<RangeInclusive<BatchNumber>> {
        let mut found = Vec::new();
        let mut gap_start = BatchNumber::GENESIS;
        for theirs in &other.runs {
            for own in self.runs.iter().filter(|own| own.base < theirs.base) {
                let end = own.last.unwrap_or(last).min(last).min(theirs.base - 1);
                found.push(own.base.max(gap_start)..=end);
            }
            gap_start = theirs.last.unwrap_or(last) + 1;
        }
        found.retain(|batches| !batches.is_empty());
        found
    }

    /// Whether `later` has a shorter retention, or lacks a batch up to `last` whose time is not up.
    pub(crate) fn keeps_more_than(&self, later: &Self, last: BatchNumber) -> bool {
        self.batches_not_in(later, last).iter().any(|gap| *gap.start() > later.floor())
            || later.keep_ms < self.keep_ms
            || self.has_young_batches_lost_to(later, later.keep_ms)
            || !self.holds_lost_early_to(later).is_empty()
    }

    /// With `runs` for its own, and all else that `backups` keep. Of their holds outside those runs, it
    /// takes the ones that have `snapshots`.
    pub(crate) fn joined_with(
        &self,
        backups: &[&Self],
        runs: Vec<Run>,
        snapshots: &BTreeSet<BatchNumber>,
    ) -> Self {
        assert!(are_in_order(&runs));
        // One that is no further than its floor says only where its history starts.
        let furthest = |bound: fn(&Self) -> BatchNumber| {
            let policies = backups.iter().copied().chain([self]);
            policies.filter(|it| bound(it) > it.floor()).map(bound).max().unwrap_or_default()
        };
        let mut joined = Self {
            runs,
            // The store's own, to which the backups add below.
            keep_ms: self.keep_ms,
            holds: self.holds.clone(),
            bare_deltas: self.bare_deltas.clone(),
            merged: self.merged,
            own_objects_floor: self.own_objects_floor,
            // A hold that comes back is served again by a command.
            served: self.served.clone(),
            // A backup's running time may be another chain's.
            running_ms: self.running_ms,
            marks: self.marks.clone(),
            backed_up_ms: self.backed_up_ms,
        };
        // What either has merged stays so, since its smaller objects may be gone.
        joined.merged = joined.milestone_by(furthest(|it| it.merged));
        joined.own_objects_floor =
            furthest(|it| it.own_objects_floor).max(joined.floor()).min(joined.merged);
        for backup in backups {
            joined.keep_ms = joined.keep_ms.max(backup.keep_ms);
            joined.bare_deltas.retain(|batches| !backup.bare_deltas.contains(batches));
            joined.bare_deltas.extend_from_slice(&backup.bare_deltas);
            for (&batch, &hold) in &backup.holds {
                if joined.run_of(batch).is_some() || snapshots.contains(&batch) {
                    joined.lengthen_hold(batch, hold.term());
                }
            }
        }
        joined
    }

    /// The last batch up to `most` at which merging can stand, or else the first.
    fn milestone_by(&self, most: BatchNumber) -> BatchNumber {
        let run = self.runs.iter().rfind(|run| run.base <= most).unwrap_or(&self.runs[0]);
        let last = run.last.unwrap_or(most).min(most);
        last.round_down(Level::Large.batches()).max(run.with_cut_deltas().base)
    }

    pub(super) fn regain(&mut self, joined: &Self, last: BatchNumber) -> Result<(), Refusal> {
        if !self.batches_not_in(joined, last).is_empty() {
            return Err(Refusal::Overtaken);
        }
        // A node that the restore replaces may have counted time, or taken a command.
        let mut next = Self {
            keep_ms: self.keep_ms.max(joined.keep_ms),
            running_ms: self.running_ms,
            marks: self.marks.clone(),
            served: self.served.clone(),
            backed_up_ms: self.backed_up_ms,
            runs: joined.runs.clone(),
            merged: joined.merged,
            own_objects_floor: joined.own_objects_floor,
            holds: joined.holds.clone(),
            bare_deltas: joined.bare_deltas.clone(),
        };
        for (&batch, hold) in &self.holds {
            if next.holds.get(&batch) != Some(hold) {
                next.lengthen_hold(batch, hold.term());
            }
        }
        if next.holds.len() > Self::MOST_HOLDS {
            return Err(Refusal::TooManyHolds);
        }
        *self = next;
        Ok(())
    }
}
