//! Tells an object that cannot be read from a store that does not answer.
//!
//! Disks and MinIO report the damage that their own checksums find as an error, and the same one as
//! for an outage. So after a failed read this asks for a name beside it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError, StoreErrorKind};
use tokio::time::{Instant, sleep, timeout};

use crate::names::{COPIES, Name};

/// In a row, each with an answer for its neighbour. A store that fails requests at random does that
/// to one read in a million at most.
const FAILURES: u32 = 10;
const PAUSE: Duration = Duration::from_millis(100);
/// Slow failures are counted over several calls.
const RETRY_WITHIN: Duration = Duration::from_secs(4);
/// All that a read from a silent store takes longer.
const NEIGHBOURS_TIME: Duration = Duration::from_secs(1);
const MOST_REMEMBERED: usize = 10_000;

/// A bad sector fails only the ranges that cover it.
type Question = (String, Option<Range<u64>>);
type Answer = Result<Option<Bytes>, StoreError>;

pub struct Discerning {
    objects: Arc<dyn Objects>,
    failures: Mutex<HashMap<Question, u32>>,
}

impl Discerning {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        Self { objects, failures: Mutex::default() }
    }

    async fn discern(&self, name: &str, range: Option<Range<u64>>) -> Answer {
        let question = (name.to_owned(), range.clone());
        let start = Instant::now();
        loop {
            let answer = match range.clone() {
                Some(range) => self.objects.read_range(name, range).await,
                None => self.objects.read(name).await,
            };
            let (error, has_spare) = match answer {
                Err(error)
                    if error.kind == StoreErrorKind::Unreachable
                        && let Some(has_spare) = self.has_spare(name).await =>
                {
                    (error, has_spare)
                }
                // A node that serves the store has found this out.
                Err(error) if error.kind == StoreErrorKind::Unreadable => {
                    return Err(error.only_of(name));
                }
                answer => {
                    self.failures.lock().remove(&question);
                    return answer;
                }
            };
            // A spare is written only when the copy before it has failed.
            if has_spare || self.count_failure(&question) >= FAILURES {
                return Err(error.only_of(name));
            } else if start.elapsed() >= RETRY_WITHIN {
                return Err(error);
            }
            sleep(PAUSE).await;
        }
    }

    /// `None` if the store does not answer for the name beside it either.
    async fn has_spare(&self, text: &str) -> Option<bool> {
        let name = Name::parse(text)?;
        let copy = (0..COPIES).find(|&copy| name.of_copy(copy) == text)?;
        let next = (copy + 1) % COPIES;
        let neighbour = name.of_copy(next);
        let found = timeout(NEIGHBOURS_TIME, self.objects.read_range(&neighbour, 0..1)).await;
        Some(found.ok()?.ok()?.is_some() && next > copy)
    }

    fn count_failure(&self, question: &Question) -> u32 {
        let mut failures = self.failures.lock();
        if failures.len() > MOST_REMEMBERED {
            failures.clear();
        }
        let count = failures.entry(question.clone()).or_default();
        *count = count.saturating_add(1);
        *count
    }
}

#[async_trait]
impl Objects for Discerning {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.objects.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Answer {
        self.discern(name, None).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Answer {
        self.discern(name, Some(range)).await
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
