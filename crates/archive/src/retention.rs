//! The one rule that deletes. It is a pure function of committed commands.
//!
//! A name that a policy does not keep is kept by no later policy. So a process with an old policy,
//! or an old ledger, removes too little and never too much.

use std::collections::{BTreeMap, BTreeSet};

use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};

use crate::names::{Document, Layer, Life, Name};
use crate::spans::{Level, Run};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// A delta comes back from a large block only slowly, and followers ask for recent ones.
const OWN_OBJECTS_MS: u64 = 8 * DAY_MS;

/// Times here are the ledger's running time. No wall clock or header's time enters it, so no jump of
/// one moves the floor. Time that the ledger is down does not count, which keeps history longer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    keep_ms: u64,
    running_ms: u64,
    /// As at the founding. The floor cuts them short.
    runs: Vec<Run>,
    floor: BatchNumber,
    /// Before this, every delta is in a large block. It has a lasting snapshot.
    merged: BatchNumber,
    /// Up to this, batches' own objects may go.
    own_objects_floor: BatchNumber,
    /// When `merged` reached each place above the floor. Every batch before it is older than that.
    milestones: BTreeMap<BatchNumber, u64>,
    /// Each with the running time at which it ends, if it does.
    holds: BTreeMap<BatchNumber, Option<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    Keep {
        ms: u64,
    },
    /// The last running time, plus what the leader's monotonic clock has counted since it saw that.
    /// Whatever is over an hour is dropped, and never made up for by later ticks.
    Tick {
        running_ms: u64,
    },
    /// The proposer has made the block that leads to [`Policy::next_milestone`], and the snapshot there.
    Merged {
        to: BatchNumber,
    },
    /// With no time, it lasts until it is released.
    Hold {
        batch: BatchNumber,
        for_ms: Option<u64>,
    },
    Release(BatchNumber),
    /// `snapshots` are the lasting ones that the proposer has just read and found sound.
    RaiseFloor {
        to: BatchNumber,
        snapshots: BTreeSet<BatchNumber>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("batch {0} is no longer kept")]
    Gone(BatchNumber),
    #[error("batch {0} is not where the next block ends")]
    NotNext(BatchNumber),
    #[error("the floor is not due to rise to batch {0}")]
    NotDue(BatchNumber),
    #[error("batch {0} needs a snapshot before the floor can rise")]
    NeedsSnapshot(BatchNumber),
    #[error("the running time cannot rise by more than an hour at once")]
    Leap,
}

impl Policy {
    /// Seven years, whichever leap days they have.
    pub const DEFAULT_KEEP_MS: u64 = (7 * 365 + 2) * DAY_MS;

    /// `runs` are in order and apart, each has its base's snapshot, and the last is still growing.
    pub fn new(runs: Vec<Run>, keep_ms: u64) -> Self {
        assert!(runs.is_sorted_by(|one, next| {
            one.last.is_some_and(|last| one.base <= last && last < next.base)
        }));
        assert!(runs.last().is_some_and(|run| run.last.is_none()));
        let first = runs[0].base;
        Self {
            keep_ms,
            running_ms: 0,
            runs,
            floor: first,
            merged: first,
            own_objects_floor: first,
            milestones: BTreeMap::new(),
            holds: BTreeMap::new(),
        }
    }

    /// A refused command changes nothing.
    pub fn apply(&mut self, command: &Command) -> Result<(), Refusal> {
        match *command {
            Command::Keep { ms } => self.keep_ms = ms,
            Command::Tick { running_ms } => {
                if running_ms.saturating_sub(self.running_ms) > HOUR_MS {
                    return Err(Refusal::Leap);
                }
                self.running_ms = self.running_ms.max(running_ms);
                self.holds.retain(|_, end_ms| end_ms.is_none_or(|ms| ms > self.running_ms));
                let due = self.newest_milestone_aged(OWN_OBJECTS_MS);
                self.own_objects_floor = due.unwrap_or(self.own_objects_floor);
            }
            Command::Merged { to } if to == self.next_milestone() => {
                self.merged = to;
                self.milestones.insert(to, self.running_ms);
            }
            Command::Merged { to } => return Err(Refusal::NotNext(to)),
            Command::Hold { batch, for_ms } => {
                self.run_of(batch).ok_or(Refusal::Gone(batch))?;
                // The last tick may have been up to an hour ago.
                let start_ms = self.running_ms + HOUR_MS;
                self.holds.insert(batch, for_ms.map(|ms| start_ms.saturating_add(ms)));
            }
            Command::Release(batch) => _ = self.holds.remove(&batch),
            Command::RaiseFloor { to, ref snapshots } => self.raise_floor(to, snapshots)?,
        }
        assert!(self.floor <= self.own_objects_floor && self.own_objects_floor <= self.merged);
        Ok(())
    }

    fn raise_floor(
        &mut self,
        to: BatchNumber,
        snapshots: &BTreeSet<BatchNumber>,
    ) -> Result<(), Refusal> {
        if !self.milestones.contains_key(&to) || Some(to) > self.due_floor() {
            return Err(Refusal::NotDue(to));
        }
        // A hold may have been committed since the proposer looked.
        if let Some(&batch) = self.snapshots_for_floor(to).difference(snapshots).next() {
            return Err(Refusal::NeedsSnapshot(batch));
        }
        self.floor = to;
        self.own_objects_floor = self.own_objects_floor.max(to);
        self.milestones.retain(|&milestone, _| milestone > to);
        Ok(())
    }

    /// A milestone is stamped with the last tick, which may be up to an hour before it.
    fn newest_milestone_aged(&self, age_ms: u64) -> Option<BatchNumber> {
        let latest_ms = self.running_ms.checked_sub(age_ms.saturating_add(HOUR_MS))?;
        self.milestones.iter().rfind(|&(_, &at_ms)| at_ms <= latest_ms).map(|(&batch, _)| batch)
    }

    /// The end of the next large block, or the next run's base if that block is its run's last.
    pub fn next_milestone(&self) -> BatchNumber {
        let bound = self.merged.round_down(Level::Large.batches()) + Level::Large.batches();
        let next = self.runs.partition_point(|run| run.base <= self.merged);
        if self.runs[next - 1].contains(bound) { bound } else { self.runs[next].base }
    }

    pub fn due_floor(&self) -> Option<BatchNumber> {
        self.newest_milestone_aged(self.keep_ms)
    }

    /// The floor's own, and one for each hold that it would pass.
    pub fn snapshots_for_floor(&self, to: BatchNumber) -> BTreeSet<BatchNumber> {
        self.holds
            .range(self.floor..to.max(self.floor))
            .map(|(&batch, _)| batch)
            .chain([to])
            .collect()
    }

    pub fn keep_ms(&self) -> u64 {
        self.keep_ms
    }

    /// Each held batch, with the running time that its hold has left, if it ends.
    pub fn holds(&self) -> impl Iterator<Item = (BatchNumber, Option<u64>)> {
        let left = |end_ms: u64| end_ms.saturating_sub(self.running_ms);
        self.holds.iter().map(move |(&batch, end_ms)| (batch, end_ms.map(left)))
    }

    /// Those from the floor on, in order.
    pub fn runs(&self) -> Vec<Run> {
        let kept = self.runs.iter().filter(|run| run.last.is_none_or(|last| last >= self.floor));
        kept.map(|run| Run { base: run.base.max(self.floor), last: run.last }).collect()
    }

    /// The one that is still growing.
    pub fn newest_run(&self) -> Run {
        self.runs().pop().expect("the floor never passes the last run")
    }

    pub fn running_ms(&self) -> u64 {
        self.running_ms
    }

    pub fn floor(&self) -> BatchNumber {
        self.floor
    }

    pub fn merged(&self) -> BatchNumber {
        self.merged
    }

    /// What to read `batch` from. `None` is the only certain sign that it is gone for good.
    pub fn run_of(&self, batch: BatchNumber) -> Option<Run> {
        if batch < self.floor {
            return self
                .holds
                .contains_key(&batch)
                .then_some(Run { base: batch, last: Some(batch) });
        }
        let run = self.runs.iter().find(|run| run.contains(batch))?;
        Some(Run { base: run.base.max(self.floor), last: run.last })
    }

    /// Every name in the same folder as `name` is kept from this batch on.
    pub(crate) fn kept_from(&self, name: Name) -> BatchNumber {
        match name {
            Name::Batch(_) => self.own_objects_floor + 1,
            Name::Manifest(layer) | Name::Part(layer, _) => match layer {
                Layer::Block(Level::Small | Level::Medium, _)
                | Layer::Snapshot(Life::Interim, _) => self.merged + 1,
                Layer::Block(Level::Large, _) => self.floor + 1,
                Layer::Snapshot(Life::Lasting, _) => self.floor,
            },
            Name::Fronts(_) | Name::Cells(_) => self.floor + 1,
            Name::Document(Document::Cosignatures | Document::Coverage, ..) => {
                self.floor.round_down(Name::COSIGNED_BATCHES)
            }
            Name::Document(
                Document::Evidence | Document::Headers | Document::Roster | Document::Trust,
                ..,
            )
            | Name::Document(Document::EarlierTrust, ..)
            | Name::Headers(_)
            | Name::Policy(_)
            | Name::Assets(_) => BatchNumber::GENESIS,
        }
    }

    pub fn keeps(&self, name: Name) -> bool {
        let is_held = match name {
            Name::Manifest(Layer::Snapshot(Life::Lasting, batch))
            | Name::Part(Layer::Snapshot(Life::Lasting, batch), _) => {
                self.holds.contains_key(&batch)
            }
            Name::Document(Document::Cosignatures, first, _) => self
                .holds
                .range(first..first.saturating_add(Name::COSIGNED_BATCHES))
                .next()
                .is_some(),
            _ => false,
        };
        is_held || name.batch().is_none_or(|batch| batch >= self.kept_from(name))
    }
}
