//! Where the time of a node's start goes.

use std::fmt::Write;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Runs from when it is made. Once it has [ended](Self::end), calls do nothing.
pub struct StartTimer(Mutex<Option<Phases>>);

struct Phases {
    began: Instant,
    last: Instant,
    times: Vec<(&'static str, Duration)>,
}

impl Default for StartTimer {
    fn default() -> Self {
        let began = Instant::now();
        Self(Mutex::new(Some(Phases { began, last: began, times: Vec::new() })))
    }
}

impl StartTimer {
    /// Counts the time since the last call towards `phase`.
    pub fn lap(&self, phase: &'static str) {
        let Some(Phases { last, times, .. }) = &mut *self.0.lock() else { return };
        let taken = std::mem::replace(last, Instant::now()).elapsed();
        match times.iter_mut().find(|(name, _)| *name == phase) {
            Some((_, time)) => *time += taken,
            None => times.push((phase, taken)),
        }
    }

    pub fn is_running(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Logs the phases so far in one line.
    pub fn end(&self) {
        let Some(Phases { began, last, times }) = self.0.lock().take() else { return };
        let mut phases_ms = String::new();
        for (name, time) in times {
            write!(phases_ms, " {name}:{}", time.as_millis()).expect("a string takes any text");
        }
        let ms = (last - began).as_millis() as u64;
        tracing::info!(ms, phases_ms = phases_ms.trim_start(), "the start is over");
    }
}
