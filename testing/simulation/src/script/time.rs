//! Letting simulated time pass.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::channel::oneshot::Receiver;

use super::{Miss, Script, note_line};
use crate::clock::now;

/// No line that names no time of its own may take longer.
pub const LONGEST: Duration = Duration::from_secs(60);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

impl Script {
    #[track_caller]
    pub fn wait(&mut self, seconds: u64) -> Result<()> {
        self.wait_for(Duration::from_secs(seconds))
    }

    #[track_caller]
    pub fn wait_for(&mut self, time: Duration) -> Result<()> {
        let end = now() + time;
        while now() < end {
            self.tick()?;
        }
        Ok(())
    }

    /// Their wall clocks are this many hours ahead from now on.
    #[track_caller]
    pub fn set_clocks(&mut self, who: &str, hours: i64) -> Result<()> {
        for process in self.processes(who)? {
            process.machine.clock_error_ms.store(hours * 3_600_000, Relaxed);
        }
        self.world.observer.lock().note_clock_jump();
        Ok(())
    }

    /// Tries an expectation or a command again and again, until it succeeds.
    #[track_caller]
    pub fn within<T>(
        &mut self,
        seconds: u64,
        mut attempt: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let deadline = now() + Duration::from_secs(seconds);
        loop {
            let result = attempt(self);
            note_line();
            match result {
                Err(error) if !error.is::<Miss>() => return Err(error),
                Err(_) if now() < deadline => self.wait_for(BETWEEN_LOOKS)?,
                Err(miss) => return Err(miss.context(format!("after {seconds} s"))),
                Ok(value) => {
                    ensure!(now() <= deadline, "it came {:?} late", now() - deadline);
                    return Ok(value);
                }
            }
        }
    }

    /// An expectation must hold at every look for this long.
    #[track_caller]
    pub fn throughout(
        &mut self,
        seconds: u64,
        mut expect: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let end = now() + Duration::from_secs(seconds);
        loop {
            let result = expect(self);
            note_line();
            if result.is_err() || now() >= end {
                return result;
            }
            self.wait_for(BETWEEN_LOOKS)?;
        }
    }

    #[track_caller]
    pub(super) fn tick(&mut self) -> Result<()> {
        note_line();
        self.links.keep_up(&self.run);
        self.run.step()?;
        self.require_promises_kept()
    }

    #[track_caller]
    pub(super) fn until<T>(
        &mut self,
        what: &str,
        limit: Duration,
        mut look: impl FnMut() -> Option<T>,
    ) -> Result<T> {
        note_line();
        let deadline = now() + limit;
        loop {
            if let Some(found) = look() {
                return Ok(found);
            }
            ensure!(now() < deadline, "waited {limit:?} for {what}");
            self.tick()?;
        }
    }

    #[track_caller]
    pub(super) fn result_of<T>(&mut self, mut errand: Receiver<T>, limit: Duration) -> Result<T> {
        let result = self.until("an answer", limit, || errand.try_recv().transpose())?;
        result.context("the caller was killed")
    }
}
