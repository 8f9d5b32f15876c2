//! Where the newest header outlives a process, and reaches the exchange's other processes.

use std::sync::Arc;

use anyhow::Result;
use futures::future::BoxFuture;
use rootbook_protocol::SignedHeader;

pub trait HeaderKeeper: Send + Sync {
    /// Asked before every call, so it must be quick. No call is made after an error.
    fn newest(&self) -> Result<Option<SignedHeader>>;

    /// Ends once `saved`, or a later header, is durable. After an error the outcome is unknown.
    fn make_durable(self: Arc<Self>, saved: SignedHeader) -> BoxFuture<'static, Result<()>>;
}
