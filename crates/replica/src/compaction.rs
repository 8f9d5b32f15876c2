//! What a tree's owner and its compaction tell each other.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::Retry;
use tokio::sync::watch;

#[derive(Default)]
pub struct Compaction {
    pub(crate) is_failing: AtomicBool,
    pub(crate) is_urgent: AtomicBool,
    /// Whether the heap is well past its ceiling, and compaction is busy bringing it back.
    pub(crate) is_making_room: watch::Sender<bool>,
    /// The most that the heap should take, once that is known.
    pub(crate) ceiling_bytes: Mutex<Option<u64>>,
    pub(crate) delta_room_bytes: Mutex<Option<u64>>,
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

    /// For a replay that would otherwise outrun compaction, and push the segments out of memory.
    pub(crate) async fn made_room(&self) {
        let mut is_making_room = self.is_making_room.subscribe();
        is_making_room.wait_for(|is_making| !is_making).await.expect("we hold the sender");
    }

    /// For an owner that keeps the deltas of a whole cycle on its disk.
    pub fn fit_deltas_in(&self, bytes: u64) {
        *self.delta_room_bytes.lock() = Some(bytes);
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
