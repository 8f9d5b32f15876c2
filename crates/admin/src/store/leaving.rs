//! The mark in a store that the history has left, which would otherwise pass for that of an idle ledger.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use rootbook_ledger::Generation;
use rootbook_objects::{Creation, Objects, StoreError, async_trait};
use tokio::time::{Instant, timeout};

/// It has an object named by each generation that was the last to use the store.
const LEFT: &str = "left/";
const LOOK_PERIOD: Duration = Duration::from_secs(1);

pub fn mark_name(last: Generation) -> String {
    format!("{LEFT}{}", last.0)
}

pub async fn is_left(objects: &dyn Objects, generation: Generation) -> Result<bool, StoreError> {
    let marks = objects.list(LEFT, None, usize::MAX).await?;
    let left = marks.iter().filter_map(|mark| mark.strip_prefix(LEFT)?.parse().ok());
    Ok(left.max() >= Some(generation.0))
}

/// A relay's or proof server's store. They never read the anchor, so only the mark tells them of a move.
pub struct UntilLeft {
    objects: Arc<dyn Objects>,
    generation: Generation,
    mark: Mutex<Mark>,
}

#[derive(Clone, Copy)]
enum Mark {
    LookAt(Instant),
    Found,
}

impl UntilLeft {
    pub fn new(objects: Arc<dyn Objects>, generation: Generation) -> Self {
        Self { objects, generation, mark: Mutex::new(Mark::LookAt(Instant::now())) }
    }

    async fn unless_left<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let (answer, ()) = join(request, self.look_if_due()).await;
        match *self.mark.lock() {
            Mark::LookAt(_) => answer,
            Mark::Found => Err(StoreError::unreachable(
                "it has been moved, so restart this node with its new node.toml",
            )),
        }
    }

    async fn look_if_due(&self) {
        match &mut *self.mark.lock() {
            Mark::LookAt(due) if *due <= Instant::now() => *due = Instant::now() + LOOK_PERIOD,
            _ => return,
        }
        if let Ok(Ok(true)) = timeout(LOOK_PERIOD, is_left(&*self.objects, self.generation)).await {
            *self.mark.lock() = Mark::Found;
        }
    }
}

#[async_trait]
impl Objects for UntilLeft {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.unless_left(self.objects.create(name, bytes)).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.unless_left(self.objects.read(name)).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.unless_left(self.objects.read_range(name, range)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.unless_left(self.objects.list(prefix, after, limit)).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.unless_left(self.objects.remove(name)).await
    }
}
