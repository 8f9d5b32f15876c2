//! Ending and starting processes. One that a scenario ends stays down until it is started.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::Rng;

use super::Script;
use super::time::LONGEST;
use crate::clock::now;
use crate::faults::{Trap, cut_power};
use crate::process::{Process, Stage};

impl Script {
    #[track_caller]
    pub fn kill(&mut self, who: &str) -> Result<()> {
        self.processes(who)?.iter().for_each(|process| process.kill_and_hold());
        Ok(())
    }

    /// A kill, after which a node's disk may lose what it had not synced.
    #[track_caller]
    pub fn cut_power(&mut self, who: &str) -> Result<()> {
        self.kill(who)?;
        for node in self.processes(who)?.iter().filter(|process| process.is_node()) {
            let seed = self.run.faults.lock().random.random();
            cut_power(node, seed, now());
        }
        Ok(())
    }

    /// As SIGTERM would. It waits for their ends.
    #[track_caller]
    pub fn stop(&mut self, who: &str) -> Result<()> {
        let nodes = self.processes(who)?;
        for node in &nodes {
            ensure!(node.is_node(), "only a node stops cleanly, so kill the {}", node.name);
            node.life.lock().is_held = true;
            node.signal_stop();
        }
        self.until_each("them to stop", nodes, |stage| stage != Stage::Running)
    }

    /// It waits until they run, not until they are ready.
    #[track_caller]
    pub fn start(&mut self, who: &str) -> Result<()> {
        let processes = self.processes(who)?;
        processes.iter().for_each(|process| process.start());
        self.until_each("them to start", processes, |stage| stage == Stage::Running)
    }

    /// `rootbook node --absent`.
    #[track_caller]
    pub fn start_without(&mut self, who: &str, absent: &str) -> Result<()> {
        for gone in self.processes(absent)? {
            self.run.faults.lock().may_forget(&gone, now());
        }
        for node in self.processes(who)? {
            node.life.lock().absent = self.hosts(absent)?;
        }
        self.start(who)
    }

    /// Does `cause`, and kills the first process to pass the named point. Gives its name.
    #[track_caller]
    pub fn kill_at<T>(
        &mut self,
        point: &str,
        cause: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(String, T)> {
        self.await_point(point, true, cause)
    }

    /// The same with no kill. It ends in the tick in which that process passes the point.
    #[track_caller]
    pub fn run_to<T>(
        &mut self,
        point: &str,
        cause: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(String, T)> {
        self.await_point(point, false, cause)
    }

    #[track_caller]
    fn await_point<T>(
        &mut self,
        point: &str,
        kills: bool,
        cause: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(String, T)> {
        let faults = self.run.faults.clone();
        faults.lock().trap = Trap::Set { point: point.to_owned(), kills };
        let caused = cause(self)?;
        let victim = self.until(&format!("`{point}`"), LONGEST, || match &faults.lock().trap {
            Trap::Sprung { victim } => Some(victim.clone()),
            Trap::Unset | Trap::Set { .. } => None,
        })?;
        Ok((victim, caused))
    }

    /// How often any process has passed the named point.
    pub fn times_passed(&self, point: &str) -> u64 {
        self.world.observer.lock().times_passed(point)
    }

    #[track_caller]
    fn until_each(
        &mut self,
        what: &str,
        mut awaited: Vec<Arc<Process>>,
        has_come: fn(Stage) -> bool,
    ) -> Result<()> {
        self.until(what, LONGEST, || {
            awaited.retain(|process| !has_come(process.life.lock().stage));
            awaited.is_empty().then_some(())
        })
    }
}
