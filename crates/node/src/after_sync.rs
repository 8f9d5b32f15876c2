//! A folder store that counts as away until its [copied files](super::copied) are synced.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rootbook_objects::{Creation, Objects, Room, StoreError, async_trait};
use tokio::sync::watch;
use tokio::time::timeout;

/// As for a request to a bucket.
const PATIENCE: Duration = Duration::from_secs(4);

/// How the latest try ended.
pub type StoreSync = watch::Receiver<Option<Result<(), StoreError>>>;

pub struct AfterSync(pub Arc<dyn Objects>, pub StoreSync);

impl AfterSync {
    async fn synced(&self) -> Result<&dyn Objects, StoreError> {
        drop(timeout(PATIENCE, self.1.clone().wait_for(Option::is_some)).await);
        let slow = || Err(StoreError::unreachable("its files are still being synced"));
        self.1.borrow().clone().unwrap_or_else(slow).map(|()| &*self.0)
    }
}

#[async_trait]
impl Objects for AfterSync {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.synced().await?.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.synced().await?.read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.synced().await?.read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.synced().await?.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.synced().await?.remove(name).await
    }

    async fn room(&self) -> Result<Room, StoreError> {
        self.synced().await?.room().await
    }
}
