//! The lost or damaged objects that have kept stored pieces from being made, and since when.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_store::{HistoryError, Prefix, is_sound};
use tokio::time::Instant;

/// A proof server holds no root from before its pieces, so the object first has this long to be mended.
const PATIENCE: Duration = Duration::from_secs(30);
/// After this, the same failure is a new one.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Obstacles(Mutex<BTreeMap<String, Obstacle>>);

struct Obstacle {
    first_met: Instant,
    last_met: Instant,
    /// Of each slice, the chunk that needs the object.
    chunks: BTreeMap<usize, Prefix>,
}

impl Obstacles {
    /// Returns whether it has lasted. A store that does not answer is no obstacle, and is waited for.
    pub fn meet(&self, failure: &HistoryError, chunk: Option<(usize, Prefix)>) -> bool {
        if !is_obstacle(failure) {
            return false;
        }
        let now = Instant::now();
        let mut all = self.0.lock();
        all.retain(|_, obstacle| obstacle.is_recent());
        let new = Obstacle { first_met: now, last_met: now, chunks: BTreeMap::new() };
        let obstacle = all.entry(failure.to_string()).or_insert(new);
        obstacle.last_met = now;
        obstacle.chunks.extend(chunk);
        now - obstacle.first_met >= PATIENCE
    }

    pub fn failed_chunks(&self, slice: usize) -> Vec<Prefix> {
        let all = self.0.lock();
        let recent = all.values().filter(|obstacle| obstacle.is_recent());
        recent.filter_map(|obstacle| obstacle.chunks.get(&slice).copied()).collect()
    }
}

impl Obstacle {
    fn is_recent(&self) -> bool {
        self.last_met.elapsed() < MEMORY
    }
}

pub fn is_obstacle(failure: &HistoryError) -> bool {
    failure.is_unreadable() || is_sound::<()>(Err(failure.clone())).is_ok()
}
