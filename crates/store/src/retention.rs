//! The one rule that deletes. It is a pure function of the commands in its editions.
//!
//! A name that a policy does not keep is kept by no later policy. So a process with an old policy,
//! or an old ledger, removes too little and never too much. See `journal/retention-policy.md`.
//! The one exception is [`Command::Regain`], which is given only while nothing sweeps.

mod regaining;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};

use crate::marks::{GRAIN, Marks};
use crate::names::{Document, Layer, Life, Name};
use crate::spans::{Level, Run, Span, without_overlaps};

const SECOND_MS: u64 = 1000;
const HOUR_MS: u64 = 3600 * SECOND_MS;
const DAY_MS: u64 = 24 * HOUR_MS;
/// A delta comes back from a large block only slowly, and followers ask for recent ones.
const OWN_OBJECTS_MS: u64 = 8 * DAY_MS;
/// The deltas of this many of the newest batches stay at any age.
pub(crate) const LATEST_BATCHES: u64 = 100;
/// Only the next cosigned header shows until when a held batch was the newest.
const COSIGNED_AFTER_HOLD: u64 = 1;

/// Times here are the ledger's running time. No wall clock or header's time enters it, so no jump of
/// one moves the floor. Time that the ledger is down does not count, which keeps history longer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    keep_ms: u64,
    running_ms: u64,
    /// The first one's base is the floor.
    runs: Vec<Run>,
    /// Up to this, every delta that is kept is in a large block.
    merged: BatchNumber,
    /// Up to this, batches' own objects may go.
    own_objects_floor: BatchNumber,
    holds: BTreeMap<BatchNumber, Hold>,
    /// The held batches that proof servers keep a copy of, for a crowd.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    served: BTreeSet<BatchNumber>,
    marks: Marks,
    /// The running time when a backup last finished. It decides nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    backed_up_ms: Option<u64>,
    /// Batches of an upgraded ledger that have their own objects, and no snapshot before them. They
    /// cannot be rebuilt, but a follower that has the tree can replay them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    bare_deltas: Vec<RangeInclusive<BatchNumber>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// Of running time. This alone ends a hold.
    pub for_ms: u64,
    /// The date that was asked for, only to be shown. Time that the ledger is down comes on top.
    pub until_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Hold {
    /// The next tick counts time from before the command, so that one takes nothing off.
    New(Term),
    Running(Term),
    UntilReleased,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    Keep {
        ms: u64,
    },
    /// With no term, it lasts until it is released. It never shortens a hold.
    Hold {
        batch: BatchNumber,
        term: Option<Term>,
    },
    Release(BatchNumber),
    /// Only for a held batch, and it ends with the hold.
    Serve(BatchNumber),
    StopServing(BatchNumber),
    /// Only the first after each tick makes an edition.
    BackedUp,
    /// Records a gap: the growing run ends at `last`, and one starts at `base`, whose lasting
    /// snapshot the proposer has written. No block may reach past `last`.
    NewRun {
        last: BatchNumber,
        base: BatchNumber,
    },
    /// The last running time, plus what the proposer has counted since it saw that. It looks at its
    /// clock after it has read both `stored` and the edition that this one follows.
    Tick {
        running_ms: u64,
        stored: BatchNumber,
    },
    /// The proposer has made the block from [`Policy::merged`] to [`Policy::next_milestone`], and the
    /// snapshot at its end.
    Merged {
        from: BatchNumber,
        to: BatchNumber,
    },
    /// `snapshots` are the lasting ones that the proposer has just read and found sound. It has seen
    /// the small block that holds `to`, and has put the headers up to there where they last.
    RaiseFloor {
        to: BatchNumber,
        snapshots: BTreeSet<BatchNumber>,
    },
    /// Takes on the runs, holds and retention of a policy that joins this one with a backup's. The
    /// proposer is a restore, which has put their objects in a store whose own batches end at `last`.
    Regain {
        backup: Box<Policy>,
        last: BatchNumber,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("batch {0} is no longer kept")]
    Gone(BatchNumber),
    #[error("{} batches are held already, which is the limit", Policy::MOST_HOLDS)]
    TooManyHolds,
    #[error("batch {0} is not pinned")]
    NotHeld(BatchNumber),
    #[error("{} pins are served already, which is the limit", Policy::MOST_SERVED)]
    TooManyServed,
    #[error("another command has changed this meanwhile: run it again if it still stands")]
    Overtaken,
    #[error("the block that ends at batch {0} is not the next one")]
    NotNext(BatchNumber),
    #[error("the growing run cannot end at batch {0}")]
    NoEnd(BatchNumber),
    #[error("the floor is not due to rise to batch {0}")]
    NotDue(BatchNumber),
    #[error("batch {0} needs a snapshot before the floor can rise")]
    NeedsSnapshot(BatchNumber),
    #[error("the running time cannot rise by more than two hours at once")]
    Leap,
}

impl Command {
    /// Whether it would let go of something that `other` keeps.
    pub(crate) fn undoes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Keep { ms }, Self::Keep { ms: longer_ms }) => ms < longer_ms,
            (Self::Release(released), Self::Hold { batch, .. }) => released == batch,
            (Self::Release(ended) | Self::StopServing(ended), Self::Serve(batch)) => ended == batch,
            _ => false,
        }
    }
}

impl Term {
    /// The date that stands for no end: the year 10000.
    pub const FOR_EVER_MS: u64 = 253_402_300_800_000;

    pub fn between(now_ms: u64, until_ms: u64) -> Self {
        Self { for_ms: until_ms.saturating_sub(now_ms), until_ms }
    }

    pub(crate) fn date_of(term: Option<Self>) -> u64 {
        term.map_or(Self::FOR_EVER_MS, |term| term.until_ms)
    }
}

impl Hold {
    fn term(self) -> Option<Term> {
        match self {
            Self::New(term) | Self::Running(term) => Some(term),
            Self::UntilReleased => None,
        }
    }

    fn left_ms(self) -> Option<u64> {
        self.term().map(|term| term.for_ms)
    }

    fn after(self, passed_ms: u64) -> Option<Self> {
        match self {
            Self::New(term) => Some(Self::Running(term)),
            Self::Running(term) => (term.for_ms > passed_ms)
                .then(|| Self::Running(Term { for_ms: term.for_ms - passed_ms, ..term })),
            Self::UntilReleased => Some(self),
        }
    }
}

fn are_in_order(runs: &[Run]) -> bool {
    let are_apart =
        |one: &Run, next: &Run| one.last.is_some_and(|last| one.base <= last && last < next.origin);
    runs.is_sorted_by(are_apart)
        && runs.iter().all(|run| run.origin <= run.base)
        && runs.last().is_some_and(|run| run.last.is_none())
}

impl Policy {
    /// Seven years, whichever leap days they have.
    pub const DEFAULT_KEEP_MS: u64 = (7 * 365 + 2) * DAY_MS;
    /// A thousand years. With this, holds do not run out either.
    pub const KEEP_ALL_MS: u64 = 365_250 * DAY_MS;
    /// Every edition lists them. This is one a day for 27 years.
    pub const MOST_HOLDS: usize = 10_000;
    /// Each is a whole copy on every proof server.
    pub const MOST_SERVED: usize = 16;
    pub(crate) const LONGEST_TICK_MS: u64 = 2 * HOUR_MS;

    /// `runs` are in order and apart, each has its base's snapshot, and the last is still growing.
    pub fn new(runs: Vec<Run>, keep_ms: u64) -> Self {
        assert!(are_in_order(&runs));
        let first = runs[0];
        Self {
            keep_ms,
            running_ms: 0,
            runs,
            merged: first.origin,
            own_objects_floor: first.base,
            holds: BTreeMap::new(),
            served: BTreeSet::new(),
            marks: Marks::default(),
            backed_up_ms: None,
            bare_deltas: Vec::new(),
        }
    }

    /// They are kept until the floor next rises to their end, or past it.
    #[must_use]
    pub fn with_bare_deltas(self, bare_deltas: Vec<RangeInclusive<BatchNumber>>) -> Self {
        Self { bare_deltas, ..self }
    }

    pub fn bare_deltas(&self) -> &[RangeInclusive<BatchNumber>] {
        &self.bare_deltas
    }

    /// Whether the batch's own object is kept, though no run has its delta.
    pub fn has_bare_delta(&self, batch: BatchNumber) -> bool {
        self.bare_deltas.iter().any(|batches| batches.contains(&batch))
    }

    pub fn has_delta(&self, batch: BatchNumber) -> bool {
        self.has_bare_delta(batch) || self.run_of(batch).is_some_and(|run| batch > run.base)
    }

    /// The batches whose snapshots nothing else could give again.
    pub fn bases(&self) -> BTreeSet<BatchNumber> {
        self.runs.iter().map(|run| run.base).chain(self.lone_holds()).collect()
    }

    /// The batches whose cosignatures are needed, in order and apart. The last stretch has no end.
    pub fn cosigned(&self) -> Vec<RangeInclusive<BatchNumber>> {
        let runs = self.runs.iter().map(|run| (run.base, run.last.unwrap_or(BatchNumber::MAX)));
        let held =
            self.holds.keys().map(|&batch| (batch, batch.saturating_add(COSIGNED_AFTER_HOLD)));
        without_overlaps(runs.chain(held).collect())
    }

    /// Those that are in no run.
    pub(crate) fn lone_holds(&self) -> Vec<BatchNumber> {
        let is_lone = |&batch: &BatchNumber| !self.runs.iter().any(|run| run.contains(batch));
        self.holds.keys().copied().filter(is_lone).collect()
    }

    /// An edition may have come through a relay, and its digest is no signature.
    pub(crate) fn is_well_formed(&self) -> bool {
        are_in_order(&self.runs) && self.runs[0].origin <= self.merged
    }

    /// A refused command changes nothing.
    pub fn apply(&mut self, command: &Command) -> Result<(), Refusal> {
        match *command {
            Command::Keep { ms } => self.keep_ms = ms,
            Command::Hold { batch, term } => self.hold(batch, term)?,
            Command::BackedUp => self.backed_up_ms = Some(self.running_ms),
            Command::Release(batch) => _ = self.holds.remove(&batch),
            Command::Serve(batch) => self.serve(batch)?,
            Command::StopServing(batch) => _ = self.served.remove(&batch),
            Command::NewRun { last, base } => self.start_run(last, base)?,
            Command::Tick { running_ms, stored } => self.tick(running_ms, stored)?,
            Command::Merged { from, to } if (from, to) == (self.merged, self.next_milestone()) => {
                self.merged = to;
            }
            Command::Merged { to, .. } => return Err(Refusal::NotNext(to)),
            Command::RaiseFloor { to, ref snapshots } => self.raise_floor(to, snapshots)?,
            Command::Regain { ref backup, last } => self.regain(backup, last)?,
        }
        self.served.retain(|batch| self.holds.contains_key(batch));
        let replaced = self.newest_aged(OWN_OBJECTS_MS).unwrap_or_default().min(self.merged);
        // A small block that the floor cuts must be whole to be merged, so it must stay mendable.
        let passed = self.floor().min(self.merged);
        self.own_objects_floor = self.own_objects_floor.max(replaced).max(passed);
        Ok(())
    }

    fn hold(&mut self, batch: BatchNumber, term: Option<Term>) -> Result<(), Refusal> {
        self.run_of(batch).ok_or(Refusal::Gone(batch))?;
        if self.holds.len() >= Self::MOST_HOLDS && !self.holds.contains_key(&batch) {
            return Err(Refusal::TooManyHolds);
        }
        self.lengthen_hold(batch, term);
        Ok(())
    }

    fn serve(&mut self, batch: BatchNumber) -> Result<(), Refusal> {
        if !self.holds.contains_key(&batch) {
            return Err(Refusal::NotHeld(batch));
        } else if self.served.len() >= Self::MOST_SERVED && !self.served.contains(&batch) {
            return Err(Refusal::TooManyServed);
        }
        self.served.insert(batch);
        Ok(())
    }

    fn lengthen_hold(&mut self, batch: BatchNumber, term: Option<Term>) {
        let left = self.holds.get(&batch).map_or(term, |hold| hold.term());
        let longer = left.zip(term).map(|(left, asked)| Term {
            for_ms: left.for_ms.max(asked.for_ms),
            until_ms: left.until_ms.max(asked.until_ms),
        });
        self.holds.insert(batch, longer.map_or(Hold::UntilReleased, Hold::New));
    }

    fn start_run(&mut self, last: BatchNumber, base: BatchNumber) -> Result<(), Refusal> {
        let growing = self.runs.last_mut().expect("the floor never passes the last run");
        if growing.base == base {
            return Ok(());
        } else if last < self.merged.max(growing.base) || base <= last {
            return Err(Refusal::NoEnd(last));
        }
        growing.last = Some(last);
        self.runs.push(Run::new(base, None));
        // The numbers of lost batches may be used again.
        self.marks.forget_after(last);
        Ok(())
    }

    fn tick(&mut self, running_ms: u64, stored: BatchNumber) -> Result<(), Refusal> {
        let passed_ms = running_ms.saturating_sub(self.running_ms);
        if passed_ms > Self::LONGEST_TICK_MS {
            return Err(Refusal::Leap);
        } else if passed_ms > 0 {
            self.running_ms = running_ms;
            self.marks.add(stored, running_ms);
            let counts = self.keep_ms != Self::KEEP_ALL_MS;
            self.holds.retain(|_, hold| match hold {
                Hold::Running(_) if !counts => true,
                _ => hold.after(passed_ms).map(|rest| *hold = rest).is_some(),
            });
        }
        Ok(())
    }

    fn raise_floor(
        &mut self,
        to: BatchNumber,
        snapshots: &BTreeSet<BatchNumber>,
    ) -> Result<(), Refusal> {
        if to <= self.floor() || self.run_of(to).is_none() || Some(to) > self.due_floor() {
            return Err(Refusal::NotDue(to));
        }
        // A hold may have been committed since the proposer looked.
        if let Some(&batch) = self.snapshots_for_floor(to).difference(snapshots).next() {
            return Err(Refusal::NeedsSnapshot(batch));
        }
        self.runs.retain(|run| run.last.is_none_or(|last| last >= to));
        let run = &mut self.runs[0];
        run.base = to;
        if to >= self.merged {
            // What is still to be merged must start at a small block that stays.
            run.origin = run.origin.max(to.round_down(Level::Small.batches()));
            self.merged = run.origin;
        }
        self.bare_deltas.retain(|batches| *batches.end() > to);
        self.marks.forget_through(to);
        Ok(())
    }

    /// The newest batch that is at least this old, and not one of the latest.
    fn newest_aged(&self, age_ms: u64) -> Option<BatchNumber> {
        let aged = self.marks.newest_by(self.running_ms.checked_sub(age_ms)?)?;
        Some(aged.min(BatchNumber(self.marks.newest()?.0.checked_sub(LATEST_BATCHES)?)))
    }

    /// How long after the last tick the next is due. `None` if it could change nothing.
    pub fn tick_every_ms(&self, stored: BatchNumber) -> Option<u64> {
        let by_ms = self.running_ms.checked_sub(self.keep_ms);
        let aged = by_ms.and_then(|ms| self.marks.newest_by(ms)).unwrap_or(self.floor());
        let holds = self.holds.values().filter_map(|hold| match hold {
            Hold::New(_) => Some(0),
            _ => hold.left_ms(),
        });
        let shortest_ms = holds.chain((aged < stored).then_some(self.keep_ms)).min()?;
        Some((shortest_ms / GRAIN).clamp(SECOND_MS, HOUR_MS))
    }

    /// The end of the next large block, or the next run's base if that block is its run's last.
    pub fn next_milestone(&self) -> BatchNumber {
        let bound = self.merged.round_down(Level::Large.batches()) + Level::Large.batches();
        let next = self.runs.partition_point(|run| run.origin <= self.merged);
        if self.runs[next - 1].contains(bound) { bound } else { self.runs[next].base }
    }

    /// The highest batch that the floor may rise to, if that is above it.
    pub fn due_floor(&self) -> Option<BatchNumber> {
        let aged = self.newest_aged(self.keep_ms)?;
        let run = self.runs.iter().rfind(|run| run.base <= aged)?;
        Some(run.last.map_or(aged, |last| last.min(aged))).filter(|&due| due > self.floor())
    }

    /// How far the floor could rise at the first tick under a shorter `keep_ms`, if that is further
    /// than it is due to. That tick adds the time since the last one, which the policy does not know.
    pub fn floor_under(&self, keep_ms: u64, stored: BatchNumber) -> Option<BatchNumber> {
        self.floor_soon(keep_ms, stored)
            .filter(|&to| keep_ms < self.keep_ms && Some(to) > self.due_floor())
    }

    /// Whether the floor will be due to rise within two hours.
    pub(crate) fn expires_soon(&self, stored: BatchNumber) -> bool {
        self.floor_soon(self.keep_ms, stored).is_some()
    }

    fn floor_soon(&self, keep_ms: u64, stored: BatchNumber) -> Option<BatchNumber> {
        let running_ms = self.running_ms + Self::LONGEST_TICK_MS;
        let mut soon = Self { keep_ms, running_ms, ..self.clone() };
        soon.marks.add(stored, self.running_ms);
        soon.due_floor()
    }

    /// The floor's own, and one for each hold that it would pass.
    pub fn snapshots_for_floor(&self, to: BatchNumber) -> BTreeSet<BatchNumber> {
        let passed = self.holds.range(self.floor()..to.max(self.floor()));
        passed.map(|(&batch, _)| batch).chain([to]).collect()
    }

    pub fn keep_ms(&self) -> u64 {
        self.keep_ms
    }

    /// Each held batch, with the running time that its hold had left at the last tick, if it ends.
    pub fn holds(&self) -> impl Iterator<Item = (BatchNumber, Option<u64>)> {
        self.holds.iter().map(|(&batch, hold)| (batch, hold.left_ms()))
    }

    /// Each held batch, with the date that it stays until at least, or [`Term::FOR_EVER_MS`].
    pub fn hold_dates(&self) -> impl Iterator<Item = (BatchNumber, u64)> {
        self.holds.iter().map(|(&batch, hold)| (batch, Term::date_of(hold.term())))
    }

    pub fn served(&self) -> &BTreeSet<BatchNumber> {
        &self.served
    }

    /// Those from the floor on, in order.
    pub fn runs(&self) -> Vec<Run> {
        self.runs.clone()
    }

    /// The one that is still growing.
    pub fn newest_run(&self) -> Run {
        *self.runs.last().expect("the floor never passes the last run")
    }

    pub fn running_ms(&self) -> u64 {
        self.running_ms
    }

    /// In running time, and so to within an hour. `None` if there has been none.
    pub fn backup_age_ms(&self) -> Option<u64> {
        self.backed_up_ms.map(|at_ms| self.running_ms.saturating_sub(at_ms))
    }

    pub fn floor(&self) -> BatchNumber {
        self.runs[0].base
    }

    /// It may be up to a small span below the floor.
    pub fn merged(&self) -> BatchNumber {
        self.merged
    }

    /// The batch of the last snapshot that it relies on. All later batches rest on it.
    pub fn footing(&self) -> BatchNumber {
        self.newest_run().base.max(self.merged)
    }

    /// What to read `batch` from. `None` is the only certain sign that it is gone for good.
    pub fn run_of(&self, batch: BatchNumber) -> Option<Run> {
        let held = || self.holds.contains_key(&batch).then_some(Run::new(batch, Some(batch)));
        self.runs.iter().copied().find(|run| run.contains(batch)).or_else(held)
    }

    /// The span whose block has the delta of `batch`, which may lie below the floor.
    pub(crate) fn span_of(&self, level: Level, batch: BatchNumber) -> Option<Span> {
        self.runs.iter().find_map(|run| run.with_cut_deltas().span_of(level, batch))
    }

    pub(crate) fn has_span(&self, span: Span) -> bool {
        self.span_of(span.level, span.first) == Some(span)
    }

    /// Every name in the same folder as `name` is kept from this batch on.
    pub(crate) fn kept_from(&self, name: Name) -> BatchNumber {
        let Run { base: floor, origin, .. } = self.runs[0];
        let first_of = |level: Level| floor.round_down(level.batches()).max(origin) + 1;
        match name {
            Name::Batch(_) => self.own_objects_floor + 1,
            Name::Trace(traced) => self.kept_from(traced.subject()),
            Name::Manifest(layer) | Name::Part(layer, _) => match layer {
                Layer::Block(Level::Small | Level::Medium, _) => self.merged + 1,
                Layer::Block(Level::Large, _) => first_of(Level::Large),
                Layer::Snapshot(Life::Interim, _) => self.merged.max(floor) + 1,
                Layer::Snapshot(Life::Lasting, _) => floor,
            },
            // A large block that the floor cuts is still checked whole, against all of its fronts.
            Name::Fronts(_) => first_of(Level::Large),
            Name::Cells(_) => first_of(Level::Small),
            Name::Document(Document::Cosignatures | Document::Coverage, ..) => {
                floor.round_down(Name::COSIGNED_BATCHES)
            }
            Name::Document(
                Document::Evidence | Document::Headers | Document::Roster | Document::Trust,
                ..,
            )
            | Name::Document(Document::EarlierTrust | Document::Control | Document::Approval, ..)
            | Name::Headers(_)
            | Name::Policy(_)
            | Name::Assets(_) => BatchNumber::GENESIS,
        }
    }

    pub fn keeps(&self, name: Name) -> bool {
        let is_held = match name.subject() {
            Name::Batch(batch) => self.has_bare_delta(batch),
            Name::Manifest(Layer::Snapshot(Life::Lasting, batch))
            | Name::Part(Layer::Snapshot(Life::Lasting, batch), _) => {
                self.holds.contains_key(&batch)
            }
            Name::Document(Document::Cosignatures, first, _) => {
                let end = first.saturating_add(Name::COSIGNED_BATCHES);
                self.holds.range(first.saturating_sub(COSIGNED_AFTER_HOLD)..end).next().is_some()
            }
            _ => false,
        };
        is_held || name.batch().is_none_or(|batch| batch >= self.kept_from(name))
    }
}
