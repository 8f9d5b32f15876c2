//! What a tree's owner and its compaction tell each other.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootbook_io::Retry;

#[derive(Default)]
pub struct Compaction {
    pub(crate) is_failing: AtomicBool,
    pub(crate) is_urgent: AtomicBool,
}

impl Compaction {
    /// An owner says at least this often whether it is urgent.
    pub const LOOK: Duration = Duration::from_millis(250);
    const LONGEST_WAIT: Duration = Duration::from_secs(60);

    /// For a replay that would otherwise fill the disk faster than compaction frees it.
    pub(crate) async fn give_way(&self) {
        let mut retry = Retry::every(2 * Self::LOOK).within(Self::LONGEST_WAIT);
        while retry.again().await {
            if !self.is_urgent.load(Relaxed) || self.is_failing() {
                return;
            }
        }
    }

    /// Whether the disk refused the last segment.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    /// While it is, all that can be compacted is, whether or not batches bring that due.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Relaxed);
    }
}
