//! Limits on work under way.

use std::sync::Arc;

use rootbook_wire::Refusal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Lets a fixed number in at once, and refuses the rest. There is no queue to grow.
pub struct Gate {
    places: Arc<Semaphore>,
    refusal: String,
}

impl Gate {
    pub fn new(limit: usize, what: &str) -> Self {
        let refusal = format!("the server is at its limit of {limit} {what}");
        Self { places: Arc::new(Semaphore::new(limit.min(Semaphore::MAX_PERMITS))), refusal }
    }

    pub fn enter(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        self.places.clone().try_acquire_owned().map_err(|_| Refusal::unavailable(&self.refusal))
    }
}
