//! A bucket whose server's disk fills, and which holds nothing back by itself.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_model::LEDGER;
use rootbook_objects::{Creation, MemoryStore, Objects, Room, StoreError, StoreErrorKind};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, History, Policy};
use tokio::time::sleep;

use crate::ledger::Ledger;
use crate::tended::{NO_SCRUB, SECOND, Tended};

struct SmallBucket {
    memory: MemoryStore,
    capacity: Mutex<usize>,
}

impl SmallBucket {
    fn used(&self) -> usize {
        self.memory.contents().values().map(Bytes::len).sum()
    }
}

#[async_trait]
impl Objects for SmallBucket {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        if self.used() + bytes.len() > *self.capacity.lock() {
            // Like MinIO, it says why only for a small object.
            return Err(match bytes.len() {
                ..10_000 => StoreError::new(StoreErrorKind::Full, "507"),
                _ => StoreError::unreachable("it has failed"),
            });
        }
        self.memory.objects().create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.memory.objects().read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.memory.objects().read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.memory.objects().list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.memory.objects().remove(name).await
    }

    async fn room(&self) -> Result<Room, StoreError> {
        Ok(Room::Unknown)
    }
}

#[tokio::test(start_paused = true)]
async fn it_takes_a_shorter_retention_and_frees_room_though_uploads_wait() {
    let bucket = Arc::new(SmallBucket { memory: MemoryStore::new(0), capacity: usize::MAX.into() });
    let last = BatchNumber(260);
    let ledger = Arc::new(Ledger::new(1, 1, 12, BatchNumber::GENESIS, last));
    let tended = Tended::found(&ledger, bucket.clone(), Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(last).await;
    let _keeper = tended.start(bucket.clone(), 0, NO_SCRUB);
    sleep(5 * SECOND).await;
    *bucket.capacity.lock() = bucket.used();

    let uploader = History::with_reserve(bucket.clone(), LEDGER);
    let uploaded = Mutex::new(0);
    let uploading = async {
        loop {
            let name = format!("recent/waiting/{}", uploaded.lock());
            match uploader.objects().create(&name, vec![0; 500].into()).await {
                Ok(_) => *uploaded.lock() += 1,
                Err(_) => sleep(SECOND / 2).await,
            }
        }
    };
    let shortening = async {
        let operators = History::with_reserve(bucket.clone(), LEDGER);
        let spending = operators.spending();
        operators.change(&Command::Keep { ms: 5000 }).await.unwrap().unwrap();
        drop(spending);
        sleep(3 * SECOND).await;
        assert_eq!(*uploaded.lock(), 0);
        tended.until_swept_to(last - 100).await;
        sleep(SECOND).await;
    };
    tokio::select! {
        biased;
        () = uploading => {}
        () = shortening => {}
    }
    assert!(*uploaded.lock() > 0);
    tended.check_all().await;
}
