//! Faults of the store: trouble that passes, and harm that takes an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rootbook_objects::{self as objects, Reach, StoreErrorKind};

use super::state::{Faults, LONGEST};
use crate::clock::now;
use crate::observer::head_of;
use crate::process::Process;
use crate::store::{Harm, Scope, Trouble};

/// A real request gives up after this long.
pub const STORE_TIME_OUT: Duration = Duration::from_secs(4);

impl Faults {
    /// It strikes every machine, some, or only that of `node`.
    pub(super) fn trouble_store(&mut self, node: &Process, until: Duration) {
        let share = [0.0, 0.5, 1.0, 1.0][self.random.random_range(0..4)];
        let mut machines = BTreeSet::from_iter(self.hosts());
        machines.retain(|name| name == head_of(&node.name) || self.random.random_bool(share));
        let chance = [0.2, 0.6, 1.0][self.random.random_range(0..3)];
        let mut faults = objects::Faults::default();
        match self.random.random_range(0..8) {
            0 => faults.reach = Reach::Away(self.some_time(20)),
            1 => faults.reach = Reach::Away(STORE_TIME_OUT),
            2 => faults.jitter = self.some_time(1500),
            3 => faults.fails = chance / 2.0,
            4 => faults.fails_but_lands = chance,
            5 => faults.refuses_creates = Some(StoreErrorKind::Denied),
            _ => {
                faults.lands_late = chance;
                // Long enough to meet a cold start.
                faults.lateness = Some(Duration::ZERO..=self.some_time(10_000));
            }
        }
        tracing::warn!("{machines:?} meet {faults:?}");
        self.world.observer.lock().note_fault("store", &[], until + STORE_TIME_OUT);
        self.world.store.begin(Trouble { machines, scope: Scope::All, faults, until });
    }

    pub(super) fn some_harm(&mut self) -> Harm {
        match self.random.random_range(0..4) {
            0 => Harm::Damaged { back: self.random.random_range(0..3) },
            1 => Harm::Shortened { by: self.random.random_range(1..8) },
            2 => Harm::Emptied,
            _ => Harm::Copied,
        }
    }

    pub fn harm_store(&mut self, harm: Harm) {
        tracing::warn!("the anchor is {harm:?}");
        self.world.store.harm(harm);
        self.world.notebook.lock().harms_to_anchor += 1;
        let mut observer = self.world.observer.lock();
        observer.note_fault("store", &[], now() + LONGEST);
        // Any other harm is plain to see, so every promise holds until the anchor is given up.
        if matches!(harm, Harm::Shortened { .. }) {
            observer.note_anchor_lost();
        }
    }

    pub fn roll_back_store(&mut self, snapshot: usize) {
        tracing::warn!("the store goes back to snapshot {snapshot}");
        self.world.store.roll_back(&self.snapshots[snapshot].store);
        self.world.observer.lock().note_anchor_lost();
    }
}
