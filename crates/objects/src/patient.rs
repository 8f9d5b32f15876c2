//! For a command that would lose minutes of work to a moment's outage.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::error::{StoreError, StoreErrorKind};
use crate::objects::{Creation, Objects};
use crate::slots::{Claim, Place, Slots};

const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(500);

/// Repeats each call for up to two minutes while the store cannot be reached. So a write may find
/// its name taken by its own earlier try.
pub struct Patient<T: ?Sized>(pub Arc<T>);

async fn repeat<T, F>(call: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let start = Instant::now();
    loop {
        match call().await {
            Err(error)
                if error.kind == StoreErrorKind::Unreachable && start.elapsed() < PATIENCE =>
            {
                sleep(PAUSE).await;
            }
            answer => return answer,
        }
    }
}

#[async_trait]
impl Objects for Patient<dyn Objects> {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        repeat(|| self.0.create(name, bytes.clone())).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        repeat(|| self.0.read(name)).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        repeat(|| self.0.read_range(name, range.clone())).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        repeat(|| self.0.list(prefix, after, limit)).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        repeat(|| self.0.remove(name)).await
    }
}

#[async_trait]
impl Slots for Patient<dyn Slots> {
    async fn claim(&self, slot: u64, bytes: Bytes) -> Result<Claim, StoreError> {
        repeat(|| self.0.claim(slot, bytes.clone())).await
    }

    async fn read(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        repeat(|| self.0.read(slot)).await
    }

    async fn last(&self, at_least: u64) -> Result<Option<u64>, StoreError> {
        repeat(|| self.0.last(at_least)).await
    }

    async fn listed_past_gap(&self, gap: u64) -> Result<Option<u64>, StoreError> {
        repeat(|| self.0.listed_past_gap(gap)).await
    }

    async fn place(&self) -> Result<Place, StoreError> {
        repeat(|| self.0.place()).await
    }

    async fn was_rebuilt(&self) -> Result<bool, StoreError> {
        repeat(|| self.0.was_rebuilt()).await
    }

    async fn note_servers(&self, newest: u64) -> Result<(), StoreError> {
        self.0.note_servers(newest).await
    }

    fn lack_in_note(&self) -> Option<&'static str> {
        self.0.lack_in_note()
    }

    fn is_outside(&self) -> bool {
        self.0.is_outside()
    }
}
