//! Asks the store only once for what every key range of a batch needs: manifests, with the absence
//! of those that are not made yet, each part's index, and the objects of batches that no block has.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError, async_trait};
use tokio::sync::OnceCell;

use crate::names::Name;

/// What has not been asked for while so much else was is forgotten. A rebuild goes by key range, and
/// seldom needs older slices again.
const GENERATION_BYTES: usize = 32 << 20;
const BYTES_PER_QUESTION: usize = 256;
/// A bucket gives this much about as soon as one byte, and a page of every layer still fits in memory.
const PAGE_BYTES: u64 = 256 << 10;
/// A part begins with its index, which is at most 24 KiB.
const INDEX_BYTES: u64 = 32 << 10;

type Question = (String, Option<Range<u64>>);
type Answer = Arc<OnceCell<Option<Bytes>>>;

pub struct Remembered {
    objects: Arc<dyn Objects>,
    memory: Arc<Mutex<Memory>>,
    reads_ahead: bool,
}

#[derive(Default)]
struct Memory {
    newer: HashMap<Question, Answer>,
    older: HashMap<Question, Answer>,
    newer_bytes: usize,
}

impl Memory {
    fn answer(&mut self, question: Question) -> Answer {
        if self.newer_bytes > GENERATION_BYTES {
            self.older = std::mem::take(&mut self.newer);
            self.newer_bytes = 0;
        }
        let answer = self.newer.entry(question).or_insert_with_key(|question| {
            let known = self.older.remove(question).unwrap_or_default();
            self.newer_bytes += known.get().map_or(0, weight);
            known
        });
        answer.clone()
    }
}

fn weight(found: &Option<Bytes>) -> usize {
    BYTES_PER_QUESTION + found.as_ref().map_or(0, Bytes::len)
}

impl Remembered {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        Self { objects, memory: Arc::default(), reads_ahead: false }
    }

    /// The same memory, for a reader of most key ranges in order. What one range needs of a block or a
    /// batch lies beside what the next will, so short reads take whole pages.
    pub fn reading_ahead(&self) -> Self {
        Self { objects: self.objects.clone(), memory: self.memory.clone(), reads_ahead: true }
    }

    pub fn forget(&self) {
        *self.memory.lock() = Memory::default();
    }

    async fn recall(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, StoreError> {
        let answer = self.memory.lock().answer((name.into(), range.clone()));
        let read_and_count = || async move {
            let found = match range {
                Some(range) => self.objects.read_range(name, range).await?,
                None => self.objects.read(name).await?,
            };
            self.memory.lock().newer_bytes += weight(&found);
            Ok(found)
        };
        answer.get_or_try_init(read_and_count).await.cloned()
    }

    /// `range` is not empty.
    async fn cut_from_pages(
        &self,
        name: &str,
        range: Range<u64>,
        page_bytes: u64,
    ) -> Result<Option<Bytes>, StoreError> {
        let pages = range.start / page_bytes..range.end.div_ceil(page_bytes);
        let cut = |page: u64| {
            let start = page * page_bytes;
            let range = range.clone();
            async move {
                let found = self.recall(name, Some(start..start + page_bytes)).await?;
                Ok::<_, StoreError>(found.map(|bytes| {
                    let place = |at: u64| bytes.len().min(at.saturating_sub(start) as usize);
                    bytes.slice(place(range.start)..place(range.end))
                }))
            }
        };
        let pieces: Option<Vec<Bytes>> = try_join_all(pages.map(cut)).await?.into_iter().collect();
        Ok(pieces.map(|pieces| pieces.concat().into()))
    }
}

fn is_for_every_range(name: Option<Name>) -> bool {
    matches!(name, Some(Name::Manifest(_) | Name::Batch(_) | Name::Cells(_)))
}

#[async_trait]
impl Objects for Remembered {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.objects.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        match is_for_every_range(Name::parse(name)) {
            true => self.recall(name, None).await,
            false => self.objects.read(name).await,
        }
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        let is_short = (1..=PAGE_BYTES).contains(&range.end.saturating_sub(range.start));
        match Name::parse(name) {
            Some(Name::Part(..) | Name::Batch(_)) if self.reads_ahead && is_short => {
                self.cut_from_pages(name, range, PAGE_BYTES).await
            }
            // A portfolio has fifty cells in each part of a small block.
            Some(Name::Part(..)) if is_short && range.end <= INDEX_BYTES => {
                self.cut_from_pages(name, range, INDEX_BYTES).await
            }
            parsed if is_for_every_range(parsed) => self.recall(name, Some(range)).await,
            _ => self.objects.read_range(name, range).await,
        }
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
