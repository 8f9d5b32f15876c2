//! Asks the store only once for what every key range of a batch needs: manifests, with the absence
//! of those that are not made yet, and the objects of batches that no block has.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError, async_trait};
use tokio::sync::OnceCell;

use crate::names::Name;

/// Past this it starts afresh. A rebuild goes by key range, and seldom needs older slices again.
const MOST_BYTES: usize = 64 << 20;
const BYTES_PER_QUESTION: usize = 256;

type Question = (String, Option<Range<u64>>);

pub struct Remembered {
    objects: Arc<dyn Objects>,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    answers: HashMap<Question, Arc<OnceCell<Option<Bytes>>>>,
    bytes: usize,
}

impl Remembered {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        Self { objects, memory: Mutex::default() }
    }

    pub fn forget(&self) {
        *self.memory.lock() = Memory::default();
    }

    async fn recall(
        &self,
        name: &str,
        range: Option<Range<u64>>,
        read: impl Future<Output = Result<Option<Bytes>, StoreError>>,
    ) -> Result<Option<Bytes>, StoreError> {
        if !matches!(Name::parse(name), Some(Name::Manifest(_) | Name::Batch(_) | Name::Cells(_))) {
            return read.await;
        }
        if self.memory.lock().bytes > MOST_BYTES {
            self.forget();
        }
        let answer = self.memory.lock().answers.entry((name.into(), range)).or_default().clone();
        let read_and_count = || async move {
            let found = read.await?;
            self.memory.lock().bytes += BYTES_PER_QUESTION + found.as_ref().map_or(0, Bytes::len);
            Ok(found)
        };
        answer.get_or_try_init(read_and_count).await.cloned()
    }
}

#[async_trait]
impl Objects for Remembered {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.objects.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.recall(name, None, self.objects.read(name)).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.recall(name, Some(range.clone()), self.objects.read_range(name, range)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.objects.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.objects.remove(name).await
    }
}
