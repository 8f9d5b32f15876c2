//! Handing each accepted batch to a reader that must never hold the follower up.

use std::collections::VecDeque;
use std::sync::Arc;

use rootbook_feed::Batch;
use rootbook_protocol::BatchNumber;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// A reader that is further behind misses batches.
const MOST_UNREAD_BYTES: usize = 256 << 20;

/// Every slice is plain. The permit is the batch's share of the memory for those that are unread.
pub type AcceptedBatches = mpsc::UnboundedReceiver<(Batch, OwnedSemaphorePermit)>;

pub struct Outlet {
    /// Replayed and not yet accepted, oldest first.
    waiting: VecDeque<(Batch, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
    reader: mpsc::UnboundedSender<(Batch, OwnedSemaphorePermit)>,
}

impl Outlet {
    pub fn new() -> (Self, AcceptedBatches) {
        let (reader, batches) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(MOST_UNREAD_BYTES));
        (Self { waiting: VecDeque::new(), room, reader }, batches)
    }

    pub fn hold(&mut self, replayed: Batch) {
        let bytes = u32::try_from(replayed.bytes()).unwrap_or(u32::MAX);
        if let Ok(share) = self.room.clone().try_acquire_many_owned(bytes) {
            self.waiting.push_back((replayed, share));
        }
    }

    pub fn release(&mut self, accepted: BatchNumber) {
        while let Some(held) = self.waiting.pop_front_if(|(batch, _)| batch.number() <= accepted) {
            let _nobody_listens = self.reader.send(held);
        }
    }
}
