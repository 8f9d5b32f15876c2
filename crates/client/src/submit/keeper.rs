//! Where what a submitter has learnt outlives its process, and reaches the exchange's other processes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use rootbook_protocol::{BatchId, SignedHeader};

pub trait HeaderKeeper: Send + Sync {
    /// Asked before every call, so it must be quick. No call is made after an error.
    fn newest(&self) -> Result<Option<SignedHeader>>;

    /// A close is logged, so this is the time to get ready for its header. It must not wait.
    fn expect_header(self: Arc<Self>) {}

    /// Ends once `saved`, or a later header, is durable. After an error the outcome is unknown.
    fn make_durable(self: Arc<Self>, saved: SignedHeader) -> BoxFuture<'static, Result<()>>;
}

/// Dates fences, for when the ledger has restarted and cannot. It may forget any of them.
pub trait FenceKeeper: Send + Sync {
    /// The fence at this place in the log has been raised on `id` by now.
    fn note(&self, id: BatchId, fence: u64);

    fn least_age(&self, id: BatchId, fence: u64) -> Option<Duration>;
}
