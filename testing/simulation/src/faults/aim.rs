//! Faults that strike a process as it passes one of the product's named points.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use rand::Rng;
use tokio::runtime::Handle;

use super::state::Fault::{self, *};
use super::state::{Aim, Faults, Trap};
use crate::clock::now;
use crate::process::{Process, Stage};

const AIMED: [Fault; 8] =
    [Kill, PowerCut, PowerCutMidWrite, Pause, Partition, DiskError, TroubleStore, TroubleHistory];
/// Or a point that is passed for every batch would leave no time for anything else.
const MOST_STRIKES_AT_A_POINT: u64 = 3;

impl Aim {
    /// It goes by the name alone, so it needs no list and covers a point at its first passing.
    fn fault_at(&self, point: &str) -> Option<Fault> {
        let mut hasher = DefaultHasher::new();
        (self.salt, point).hash(&mut hasher);
        let drawn = hasher.finish() % (self.one_in * AIMED.len() as u64);
        AIMED.get(drawn as usize).copied()
    }
}

impl Faults {
    /// Called in the middle of a tick, by the task that passes `point`.
    pub fn reached(&mut self, point: &str) {
        *self.world.observer.lock().passes.entry(point.to_owned()).or_default() += 1;
        let strikes = *self.strikes.entry(point.to_owned()).or_default();
        if let Trap::Set { point: wanted, kills } = &self.trap
            && wanted == point
            && let Some(process) = self.current_process()
        {
            if *kills {
                process.kill_and_hold();
            }
            self.trap = Trap::Sprung { victim: process.name.clone() };
        }
        let shape = &self.world.shape;
        let is_open =
            strikes < MOST_STRIKES_AT_A_POINT && (shape.lull..shape.storm).contains(&now());
        if let Some(fault) = self.aim.fault_at(point).filter(|_| is_open)
            && let Some(process) = self.current_process()
            && self.random.random_bool(0.3)
        {
            tracing::warn!("aimed at: {point}");
            self.strikes.insert(point.to_owned(), strikes + 1);
            self.strike(if process.is_node() { fault } else { Kill }, &process, 0..2);
        }
    }

    fn current_process(&self) -> Option<Arc<Process>> {
        let runtime = Some(Handle::try_current().ok()?.id());
        self.world.processes().into_iter().find(|process| {
            let life = process.life.lock();
            life.runtime == runtime && life.stage == Stage::Running
        })
    }
}
