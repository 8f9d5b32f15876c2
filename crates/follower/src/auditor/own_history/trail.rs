//! Finding accepted headers that the auditor no longer has, by the hashes of those after them.

use rootbook_feed::{FeedClient, FeedError};
use rootbook_protocol::{BatchNumber, Header};

/// Ancestors of an accepted header, the oldest last. Each is half as far from the batch last asked for
/// as the one before, so a walk through `n` batches in order fetches `n log n` headers, and not `n²`.
#[derive(Default)]
pub struct Trail(Vec<Header>);

impl Trail {
    pub async fn back_to(
        &mut self,
        batch: BatchNumber,
        accepted: Header,
        feed: &FeedClient,
    ) -> Result<Header, FeedError> {
        self.0.retain(|header| header.batch >= batch);
        loop {
            let nearest = self.0.last().copied().unwrap_or(accepted);
            if nearest.batch == batch {
                return Ok(nearest);
            }
            self.0.push(feed.ancestor(nearest, batch.midpoint(nearest.batch)).await?);
        }
    }
}
