//! What this node is waiting for from its disk, and how long it has waited of late.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::recent::RecentMax;

/// A wait counts against a disk for one or two of these after it has ended.
pub const MEMORY: Duration = Duration::from_secs(15);

/// What this node waits for from its disk, and the longest that it has waited of late.
pub struct DiskWaits(Mutex<Waits>);

struct Waits {
    /// By serial number, so the oldest is first.
    ongoing: BTreeMap<u64, (&'static str, Instant)>,
    begun: u64,
    ended: RecentMax,
}

/// Counts against the node's disk until it is dropped.
#[must_use]
pub struct DiskWait<'a> {
    disk_waits: &'a DiskWaits,
    serial: u64,
}

impl Drop for DiskWait<'_> {
    fn drop(&mut self) {
        let mut waits = self.disk_waits.0.lock();
        let (_, began) = waits.ongoing.remove(&self.serial).expect("only this removes it");
        waits.ended.note(began.elapsed());
    }
}

impl DiskWaits {
    pub fn new() -> Self {
        Self(Mutex::new(Waits {
            ongoing: BTreeMap::new(),
            begun: 0,
            ended: RecentMax::new(MEMORY),
        }))
    }

    pub fn waiting_for(&self, what: &'static str) -> DiskWait<'_> {
        let mut waits = self.0.lock();
        waits.begun += 1;
        let serial = waits.begun;
        waits.ongoing.insert(serial, (what, Instant::now()));
        DiskWait { disk_waits: self, serial }
    }

    pub fn longest_of_late(&self) -> Duration {
        let ended = self.0.lock().ended.get();
        self.oldest().map_or(Duration::ZERO, |(_, waited)| waited).max(ended)
    }

    pub fn oldest(&self) -> Option<(&'static str, Duration)> {
        self.0.lock().ongoing.values().next().map(|&(what, began)| (what, began.elapsed()))
    }
}
