//! What every chore needs: the operator's shell, and a way to report a broken promise.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::MutexGuard;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rootbook_checker::Rule;
use rootbook_recovery::Recovery;
use rootbook_rpc::Role;
use tokio::time::sleep;

use crate::clock::now;
use crate::notebook::Notebook;
use crate::process::Process;
use crate::world::World;

/// What a command is given for `--timeout`.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// No chore is left to run for longer.
pub const LONGEST_CHORE: Duration = Duration::from_secs(10);
/// What is promised must have come about this long after the storm.
pub const DEADLINE: Duration = Duration::from_secs(40);

pub struct Operator<'a> {
    pub world: &'a World,
    pub shell: &'a Process,
    pub cluster: Recovery,
    pub random: SmallRng,
}

impl<'a> Operator<'a> {
    pub fn new(world: &'a World, shell: &'a Process) -> Result<Self> {
        Ok(Self { world, shell, cluster: shell.cluster()?.into(), random: shell.machine.random() })
    }

    /// Now and then somebody presses Ctrl-C.
    pub fn until_interrupted(&mut self) -> Duration {
        let early = Duration::from_millis(self.random.random_range(1..400));
        if self.random.random_bool(0.1) { early } else { LONGEST_CHORE }
    }

    /// For what may fail for a while, but not for ever.
    pub fn in_the_end<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error) = &result {
            self.require(Rule::NoRecovery, now() < self.world.shape.storm + DEADLINE, || {
                format!("{error:#}")
            });
        }
        result
    }

    /// A promise that is broken ends the run.
    pub fn require(&self, rule: Rule, holds: bool, complaint: impl FnOnce() -> String) {
        if !holds {
            let complaint = complaint();
            self.world.observer.lock().fail(rule, complaint);
        }
    }

    pub fn notebook(&self) -> MutexGuard<'_, Notebook> {
        self.world.notebook.lock()
    }

    /// In random order.
    pub fn nodes(&mut self, role: Role) -> Vec<Arc<Process>> {
        let mut nodes = self.world.nodes();
        nodes.retain(|node| node.role == role);
        nodes.shuffle(&mut self.random);
        nodes
    }

    /// Whether a fault may have destroyed data on a node of that kind, even one that is gone since.
    pub fn was_harmed(&self, role: Role) -> bool {
        self.world.observer.lock().harmed.iter().any(|name| name.starts_with(role.kind()))
    }

    pub async fn pause(&mut self, ms: Range<u64>) {
        sleep(Duration::from_millis(self.random.random_range(ms))).await;
    }
}
