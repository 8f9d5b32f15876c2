//! Where a node's reign is kept while it is ready to take motions.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::reign::Reign;

/// Longer than the lead takes to go round every node, so that it comes to rest if all are full.
const BETWEEN_OFFERS: Duration = Duration::from_secs(20);
const HAND_OVER_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Throne {
    reign: Mutex<Option<Arc<Reign>>>,
    last_offer: Mutex<Option<Instant>>,
    offered: Notify,
}

/// Empties the throne when dropped.
pub struct Seat<'a>(&'a Throne);

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.reign.lock().take();
    }
}

impl Throne {
    pub fn reign(&self) -> Option<Arc<Reign>> {
        self.reign.lock().clone()
    }

    pub fn seat(&self, reign: Arc<Reign>) -> Seat<'_> {
        *self.reign.lock() = Some(reign);
        Seat(self)
    }

    /// Gives up the lead, so that one full disk does not stop the ledger. False if that was tried
    /// just now.
    pub async fn offer_to_others(&self) -> bool {
        {
            let mut last_offer = self.last_offer.lock();
            if last_offer.is_some_and(|last| last.elapsed() < BETWEEN_OFFERS) {
                return false;
            }
            *last_offer = Some(Instant::now());
        }
        self.offered.notify_one();
        if let Some(reign) = self.reign() {
            let _may_still_lead = timeout(HAND_OVER_WAIT, reign.over.cancelled()).await;
        }
        true
    }

    /// Ends after [`Self::offer_to_others`].
    pub async fn offered(&self) {
        self.offered.notified().await;
    }
}
