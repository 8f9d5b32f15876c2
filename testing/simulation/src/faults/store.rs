//! Faults of the store: trouble that passes, and harm that takes an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rootbook_objects::{self as objects, Reach, StoreErrorKind};

use super::state::{Faults, LONGEST};
use crate::clock::now;
use crate::object_names::{BATCHES, BLOCKS, POLICY, kind_of};
use crate::observer::head_of;
use crate::process::Process;
use crate::store::{Harm, Scope, Trouble};
use crate::wounds::Wound;

/// A real request gives up after this long.
pub const STORE_TIME_OUT: Duration = Duration::from_secs(4);

impl Faults {
    pub(super) fn trouble_store(&mut self, node: &Process, until: Duration) {
        let scope = if self.random.random_bool(0.3) { Scope::Anchor } else { Scope::All };
        let trouble = Trouble::new(self.some_machines(node), scope, self.some_faults(), until);
        self.world.observer.lock().note_fault("store", &[], until + STORE_TIME_OUT);
        self.world.store.begin(trouble);
    }

    /// The record is not told, since it is no excuse for any answer about the latest roots.
    pub(super) fn trouble_history(&mut self, node: &Process, until: Duration) {
        let until = self.perhaps_longer(until);
        let machines = self.some_machines(node);
        let mut trouble = Trouble::new(machines, Scope::History, Default::default(), until);
        match self.random.random_range(0..12) {
            0 => trouble.faults.refuses_creates = Some(StoreErrorKind::Full),
            1 => trouble.faults.refuses_removes = Some(StoreErrorKind::Locked),
            2 => trouble.faults.refuses_removes = Some(StoreErrorKind::Denied),
            3 => trouble.faults.listing_lag = self.some_time(10_000),
            4 => trouble.garbles = true,
            _ => trouble.faults = self.some_faults(),
        }
        self.world.store.begin(trouble);
    }

    /// What a scrub can mend is left to it. Anything else is put back after a while.
    pub(super) fn wound_object(&mut self, until: Duration) {
        // It must see that the object was sound first.
        drop(self.world.chronicle());
        let store = self.world.store.clone();
        let objects = store.sound_history();
        let kinds = BTreeSet::from_iter(objects.keys().map(|name| kind_of(name)));
        let kind =
            kinds.into_iter().chain([kind_of(BATCHES), kind_of(BLOCKS)]).choose(&mut self.random);
        let names = objects.keys().filter(|name| Some(kind_of(name)) == kind);
        let Some(name) = names.choose(&mut self.random).cloned() else { return };
        let could_be_mended =
            store.with_wounds(|wounds, place| wounds.could_be_mended(place, &name));
        // The last copy of the newest edition would take a command with it.
        if name.starts_with(POLICY) && !could_be_mended {
            return;
        }
        let wound = if self.random.random_bool(0.5) { Wound::FlippedBit } else { Wound::Lost };
        tracing::warn!("{name}: {wound:?}, could be mended: {could_be_mended}");
        store.with_wounds(|wounds, place| wounds.inflict(place, &name, wound));
        if !(could_be_mended && self.world.shape.tends_history) {
            let until = self.perhaps_longer(until);
            self.plan(until, move |_| {
                store.with_wounds(|wounds, place| wounds.put_back(place, &name))
            });
        }
    }

    /// No root waits for the history, so its faults need not be short.
    fn perhaps_longer(&mut self, until: Duration) -> Duration {
        let more = if self.random.random_bool(0.3) { self.some_time(8000) } else { Duration::ZERO };
        (until + more).min(self.world.shape.storm + LONGEST)
    }

    /// Every machine, some, or only that of `node`.
    fn some_machines(&mut self, node: &Process) -> BTreeSet<String> {
        let share = [0.0, 0.5, 1.0, 1.0][self.random.random_range(0..4)];
        let mut machines = BTreeSet::from_iter(self.hosts());
        machines.retain(|name| name == head_of(&node.name) || self.random.random_bool(share));
        machines
    }

    fn some_faults(&mut self) -> objects::Faults {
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
        faults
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
