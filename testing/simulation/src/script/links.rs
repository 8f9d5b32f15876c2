//! Distances, cuts and pauses, which last until the scenario ends them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;

use super::Script;
use crate::clock::now;
use crate::links::pairs;

impl Script {
    #[track_caller]
    pub fn cut(&mut self, one_side: &str, other_side: &str) -> Result<()> {
        self.part(&self.hosts(one_side)?, &self.hosts(other_side)?)
    }

    #[track_caller]
    pub fn cut_one_way(&mut self, from: &str, to: &str) -> Result<()> {
        self.links.cuts.extend(pairs(&self.hosts(from)?, &self.hosts(to)?));
        self.rewire()
    }

    /// They still reach each other, but no other host that there is now.
    #[track_caller]
    pub fn isolate(&mut self, who: &str) -> Result<()> {
        let inside = self.hosts(who)?;
        let mut outside = self.run.faults.lock().hosts();
        outside.retain(|host| !inside.contains(host));
        self.part(&inside, &outside)
    }

    #[track_caller]
    pub fn set_round_trip(&mut self, one_side: &str, other_side: &str, ms: u64) -> Result<()> {
        for (one, other) in pairs(&self.hosts(one_side)?, &self.hosts(other_side)?) {
            self.run.sim.set_link_latency(one, other, Duration::from_millis(ms) / 2);
        }
        Ok(())
    }

    /// Ends every cut.
    #[track_caller]
    pub fn heal(&mut self) -> Result<()> {
        self.links.cuts.clear();
        self.rewire()
    }

    /// Their packets and disk jobs wait, though their timers run.
    #[track_caller]
    pub fn pause(&mut self, who: &str) -> Result<()> {
        self.processes(who)?.iter().for_each(|it| it.machine.is_paused.store(true, Relaxed));
        self.rewire()
    }

    #[track_caller]
    pub fn resume(&mut self, who: &str) -> Result<()> {
        self.processes(who)?.iter().for_each(|it| it.machine.is_paused.store(false, Relaxed));
        self.rewire()
    }

    #[track_caller]
    fn part(&mut self, one_side: &[String], other_side: &[String]) -> Result<()> {
        self.links.cuts.extend(pairs(one_side, other_side).chain(pairs(other_side, one_side)));
        self.rewire()
    }

    #[track_caller]
    fn rewire(&mut self) -> Result<()> {
        self.links.noted_until = now();
        self.tick()
    }
}
