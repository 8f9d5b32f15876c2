//! How many versions of a slice stay in memory, and how many of those keep all their nodes.
//!
//! All that the settings ask for stay, unless those that really came would pass the memory even in
//! outline. The oldest are then proved from the disk.

use std::collections::VecDeque;

use crate::budget::{FEWEST_VERSIONS, VersionBytes};

pub struct Retention {
    /// What each retained version added and still holds, oldest first.
    added: VecDeque<VersionBytes>,
    node_bytes: u64,
    record_bytes: u64,
    /// How many of the newest still hold the lower nodes that they replaced.
    detailed: usize,
}

/// A slice's share of what the window may take.
pub struct Limits {
    pub versions: usize,
    pub node_bytes: u64,
    pub bytes: u64,
}

impl Retention {
    pub fn of_one_version() -> Self {
        let added = [VersionBytes::default()].into();
        Self { added, node_bytes: 0, record_bytes: 0, detailed: 1 }
    }

    pub fn add(&mut self, bytes: VersionBytes, most: Limits) {
        self.added.push_back(bytes);
        self.node_bytes += bytes.nodes();
        self.record_bytes += bytes.records;
        self.detailed += 1;
        while self.added.len() > most.versions.max(1) {
            self.drop_oldest();
        }
        while self.node_bytes > most.node_bytes && self.detailed > FEWEST_VERSIONS {
            let oldest = self.added.len() - self.detailed;
            self.node_bytes -= std::mem::take(&mut self.added[oldest].detail);
            self.detailed -= 1;
        }
        while self.node_bytes + self.record_bytes > most.bytes && self.added.len() > FEWEST_VERSIONS
        {
            self.drop_oldest();
        }
    }

    /// How many versions before the newest stay.
    pub fn older(&self) -> usize {
        self.added.len() - 1
    }

    /// How many of those have all their nodes.
    pub fn older_in_full(&self) -> usize {
        self.detailed.min(self.older())
    }

    fn drop_oldest(&mut self) {
        let oldest = self.added.pop_front().unwrap_or_default();
        self.node_bytes -= oldest.nodes();
        self.record_bytes -= oldest.records;
        self.detailed = self.detailed.min(self.added.len());
    }
}
