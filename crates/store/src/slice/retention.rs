//! How many versions of a slice stay readable: all that the settings ask for, unless those that
//! really came would pass the memory. Refusing old roots is better than being killed, and a restart
//! would only replay the same batches into the same memory.

use std::collections::VecDeque;

/// Enough for a proof at the newest root to outlast the next few batches.
const FEWEST_VERSIONS: usize = 4;

pub struct Retention {
    /// What each retained version added, oldest first.
    added_bytes: VecDeque<u64>,
    total_bytes: u64,
    /// From the first version that goes early, until the window is whole again.
    pub is_cut_short: bool,
}

impl Retention {
    pub fn of_one_version() -> Self {
        Self { added_bytes: [0].into(), total_bytes: 0, is_cut_short: false }
    }

    /// Takes a new version, and says how many older ones stay.
    pub fn add(&mut self, bytes: u64, most_versions: usize, most_bytes: u64) -> usize {
        self.added_bytes.push_back(bytes);
        self.total_bytes += bytes;
        while self.added_bytes.len() > most_versions.max(1) {
            self.drop_oldest();
        }
        self.is_cut_short &= self.added_bytes.len() < most_versions;
        while self.total_bytes > most_bytes && self.added_bytes.len() > FEWEST_VERSIONS {
            self.drop_oldest();
            self.is_cut_short = true;
        }
        self.added_bytes.len() - 1
    }

    fn drop_oldest(&mut self) {
        self.total_bytes -= self.added_bytes.pop_front().unwrap_or(0);
    }
}
