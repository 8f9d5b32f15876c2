//! How many versions of a slice stay readable, and how many of those keep all their nodes.
//!
//! All that the settings ask for stay, unless those that really came would pass the memory even in
//! outline. Refusing old roots is better than being killed, and a restart would only replay the
//! same batches into the same memory.

use std::collections::VecDeque;

use crate::budget::{FEWEST_VERSIONS, VersionBytes};

pub struct Retention {
    /// What each retained version added and still holds, oldest first.
    added: VecDeque<VersionBytes>,
    node_bytes: u64,
    record_bytes: u64,
    /// How many of the newest still hold the lower nodes that they replaced.
    detailed: usize,
    /// From the first version that goes early, until the window is whole again.
    pub is_cut_short: bool,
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
        Self { added, node_bytes: 0, record_bytes: 0, detailed: 1, is_cut_short: false }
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
        self.is_cut_short &= self.added.len() < most.versions;
        while self.node_bytes + self.record_bytes > most.bytes && self.added.len() > FEWEST_VERSIONS
        {
            self.drop_oldest();
            self.is_cut_short = true;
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
